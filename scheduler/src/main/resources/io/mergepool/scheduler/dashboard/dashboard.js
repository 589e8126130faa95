"use strict";

// Names and causes come from tenants. They reach the page only as text nodes and title attributes.
const REFRESH_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 3000;
const BACKLOG_WARNING_FRACTION = 0.8;
// The scheduler takes a sample each second while it runs and is active.
const MAX_SAMPLE_INTERVAL_MILLIS = 3000;
const CHART = { left: 52, right: 636, top: 8, bottom: 148, minGapLabelWidth: 48 };

const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 1 });
const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tagName, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.textContent = text;
  return element;
}

/** Keeps the children that have not changed, and with them the keyboard focus and the selection. */
function updateChildren(parent, children) {
  const previousChildren = [...parent.childNodes];
  const keptChildren = children.map((child) => previousChildren.find((previous) => previous.isEqualNode(child)) ?? child);
  previousChildren.filter((previous) => !keptChildren.includes(previous)).forEach((previous) => previous.remove());
  keptChildren.forEach((child, index) => {
    if (parent.childNodes[index] !== child) {
      parent.insertBefore(child, parent.childNodes[index] ?? null);
    }
  });
}

function createBar(fraction, limitFraction, isWarning = false) {
  const value = createElement("div", isWarning ? "value warning" : "value");
  value.style.width = `${100 * Math.min(1, fraction)}%`;
  const bar = createElement("div", "bar", value);
  if (limitFraction > 0) {
    const limit = createElement("div", "limit");
    limit.style.left = `calc(${100 * limitFraction}% - 2px)`;
    bar.append(limit);
  }
  return bar;
}

/** Each column is [heading, class name, function from a row to a string or element]. */
function renderTable(id, columns, rows) {
  const table = document.getElementById(id);
  const selection = getSelection();
  if (table.classList.toggle("frozen", !selection.isCollapsed && selection.containsNode(table, true))) {
    return;
  }
  const headings = columns.map(([heading, className]) => createElement("th", className, heading));
  const tableRows = rows.map((row) => createElement("tr", "", ...columns.map(([, className, getContent]) => {
    const cell = createElement("td", className, getContent(row));
    cell.title = cell.textContent;
    return cell;
  })));
  if (rows.length === 0) {
    tableRows.push(createElement("tr", "", createElement("td", "empty", "None")));
  }
  table.replaceChildren(createElement("tr", "", ...headings), ...tableRows);
}

/** Returns the runs of consecutive samples, without the single one that a replaced scheduler takes after a pause. */
function splitHistory(history) {
  const runs = [];
  history.forEach((entry, index) => {
    if (index === 0 || entry.epochMillis - history[index - 1].epochMillis > MAX_SAMPLE_INTERVAL_MILLIS) {
      runs.push([]);
    }
    runs.at(-1).push(entry);
  });
  return runs.filter((run, index) => run.length > 1 || index === 0 || index === runs.length - 1);
}

/** Draws step areas, and marks the gaps, which would otherwise read as 0. Each series is [class name, key of a history entry]. */
function renderChart(id, history, seriesList) {
  const chart = document.getElementById(id);
  chart.replaceChildren();
  if (history.length < 2) {
    return;
  }
  const peak = Math.max(2, ...history.flatMap((entry) => seriesList.map(([, key]) => entry[key])));
  const magnitude = 10 ** Math.floor(Math.log10(peak / 2));
  const step = Math.ceil(peak / 2 / magnitude) * magnitude;
  const startMillis = history[0].epochMillis;
  const endMillis = history.at(-1).epochMillis;
  const getX = (millis) => CHART.left + (CHART.right - CHART.left) * (millis - startMillis) / (endMillis - startMillis);
  const getY = (value) => CHART.bottom - (CHART.bottom - CHART.top) * value / (2 * step);
  for (const value of [0, step, 2 * step]) {
    chart.append(
      createSvgElement("line", { x1: CHART.left, x2: CHART.right, y1: getY(value), y2: getY(value) }),
      createSvgElement("text", { x: CHART.left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)));
  }
  const runs = splitHistory(history);
  for (const [className, key] of seriesList) {
    const areas = runs.map((run) => {
      const steps = run.map((entry) => `H${getX(entry.epochMillis)}V${getY(entry[key])}`).join("");
      return `M${getX(run[0].epochMillis)},${CHART.bottom}${steps}V${CHART.bottom}Z`;
    });
    chart.append(createSvgElement("path", { class: className, d: areas.join("") }));
  }
  runs.slice(1).forEach((run, index) => {
    const x = getX(runs[index].at(-1).epochMillis);
    const width = getX(run[0].epochMillis) - x;
    chart.append(createSvgElement("rect", { class: "gap", x, width, y: CHART.top, height: CHART.bottom - CHART.top }));
    if (width >= CHART.minGapLabelWidth) {
      chart.append(createSvgElement("text", { x: x + width / 2, y: getY(1.5 * step), "text-anchor": "middle" }, "no data"));
    }
  });
  for (const [millis, anchor] of [[startMillis, "start"], [(startMillis + endMillis) / 2, "middle"], [endMillis, "end"]]) {
    const label = new Date(millis).toLocaleTimeString("en-GB");
    chart.append(createSvgElement("text", { x: getX(millis), y: CHART.bottom + 16, "text-anchor": anchor }, label));
  }
}

function renderSummary(summary) {
  const figures = [
    ["Executors / desired", summary.executorCount, summary.desiredExecutorCount],
    ["Running jobs / slots", summary.runningJobCount, summary.slotCount],
    ["Queued jobs", summary.queuedJobCount],
    ["Deferred jobs", summary.deferredJobCount],
    ["Preemptions", summary.preemptionCount],
    ["Storage nodes", summary.nodeCount],
  ];
  document.getElementById("summary").replaceChildren(...figures.map(([label, ...values]) =>
    createElement("div", "", createElement("strong", "", values.map(formatNumber).join(" / ")), label)));
}

function renderTenants(tenants) {
  const scale = Math.max(1, ...tenants.flatMap((tenant) => [tenant.heldSlotCount, tenant.entitledSlotCount]));
  renderTable("tenants", [
    ["Tenant", "name", (tenant) => tenant.name],
    ["Group", "name", (tenant) => tenant.groupName],
    ["Weight", "number", (tenant) => tenant.isPaused ? "paused" : String(tenant.weight)],
    ["", "plot", (tenant) => createBar(tenant.heldSlotCount / scale, tenant.entitledSlotCount / scale)],
    ["Held", "number", (tenant) => formatNumber(tenant.heldSlotCount)],
    ["Share", "number", (tenant) => formatNumber(tenant.entitledSlotCount)],
    ["Waiting", "number", (tenant) => formatNumber(tenant.waitingJobCount)],
  ], tenants);
}

function renderNodes(nodes) {
  renderTable("nodes", [
    ["Node", "name", (node) => node.name],
    ["", "plot", (node) => node.isSilent ? "" : createBar(node.backlogFraction, 1, node.backlogFraction >= BACKLOG_WARNING_FRACTION)],
    ["Nearest limit", "number", (node) => node.isSilent ? "silent" : `${formatPercent(node.backlogFraction)} of ${node.boundName}`],
    ["Rows", "number", (node) => node.isSilent ? "unknown" : formatNumber(node.backlogRowCount)],
  ], nodes);
}

function renderInstallSteps(steps) {
  const scale = Math.max(1, ...steps.map((step) => step.meanMillis));
  renderTable("install-steps", [
    ["Step", "name", (step) => step.name],
    ["", "plot", (step) => createBar(step.meanMillis / scale, step.floorMillis / scale)],
    ["Mean, ms", "number", (step) => formatNumber(step.meanMillis)],
    ["Maximum, ms", "number", (step) => formatNumber(step.maxMillis)],
    ["Floor, ms", "number", (step) => formatNumber(step.floorMillis)],
  ], steps);
}

function renderBacklogs(backlogs) {
  renderTable("backlogs", [
    ["Tenant", "name", (backlog) => backlog.name],
    ["Group", "name", (backlog) => backlog.groupName],
    ["Rows", "number", (backlog) => formatNumber(backlog.rowCount)],
    ["MiB", "number", (backlog) => formatNumber(backlog.bytes / 2 ** 20)],
    ["Nodes refusing writes", "number", (backlog) => formatNumber(backlog.refusingNodeCount)],
    ["Cause", "wrap", (backlog) => backlog.cause],
  ], backlogs);
}

function renderJobs(data) {
  const jobColumn = ["Job", "job", (job) => job.jobId];
  const tenantColumn = ["Tenant", "name", (job) => job.tenantName];
  const shardColumn = ["Table / shard", "name", (job) => job.tableName ? `${job.tableName} / ${job.shardIndex}` : ""];
  const rowCountColumn = ["Input rows", "number", (job) => formatNumber(job.inputRowCount)];
  const causeColumn = ["Cause", "wrap", (job) => job.cause];
  renderTable("running-jobs", [
    jobColumn, tenantColumn, shardColumn, rowCountColumn, causeColumn,
    ["Executor", "", (job) => job.executorName],
    ["Progress", "plot", (job) => createBar(job.progressFraction, 0)],
    ["", "number", (job) => formatPercent(job.progressFraction)],
  ], data.runningJobs);
  renderTable("queued-jobs", [
    jobColumn, tenantColumn, shardColumn, rowCountColumn, ["Urgency", "number", (job) => job.urgency.toFixed(2)],
  ], data.queuedJobs);
  renderTable("failed-jobs", [
    jobColumn, tenantColumn, shardColumn, ["State", "", (job) => job.state.toLowerCase()], causeColumn,
  ], data.failedJobs);
}

function renderData(data) {
  document.getElementById("scheduler-name").textContent = data.schedulerName;
  updateChildren(document.getElementById("warnings"), data.warnings.map((text) => createElement("li", "", text)));
  renderSummary(data.summary);
  renderChart("pool-chart", data.history, [["capacity", "slotCount"], ["used", "heldSlotCount"]]);
  renderChart("queue-chart", data.history, [["waiting", "waitingJobCount"]]);
  renderTenants(data.tenants);
  renderNodes(data.nodes);
  renderInstallSteps(data.installSteps);
  renderBacklogs(data.backlogs);
  renderJobs(data);
}

// The other schedulers of the last answer, which remain the way to the successor once this one stops answering.
let schedulerUrls = [];
let lastUpdateTime = null;

function renderError(message) {
  const links = schedulerUrls.filter((url) => /^https?:/.test(url)).map((url) => {
    const link = createElement("a", "", `Open scheduler ${new URL(url).host}`);
    link.href = url + location.hash;
    return link;
  });
  const age = lastUpdateTime ? ` The figures are from ${lastUpdateTime.toLocaleTimeString("en-GB")}.` : "";
  updateChildren(document.getElementById("error"), [new Text(`No current data.${age} ${message}`), ...links]);
}

async function fetchData() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? "";
  const response = await fetch("/dashboard/data", {
    // fetch rejects a header with other characters, which no valid token has.
    headers: { Authorization: `Bearer ${token.replace(/[^ -~]/gu, encodeURIComponent)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  }).catch(() => Promise.reject(new Error("The scheduler does not answer.")));
  document.getElementById("token-form").hidden = response.status !== 401;
  if (response.status === 401) {
    throw new Error(await response.text());
  }
  const data = await response.json();
  schedulerUrls = data.schedulerUrls;
  if (!response.ok) {
    throw new Error(data.error);
  }
  return data;
}

async function refreshPage() {
  let isStale = false;
  try {
    renderData(await fetchData());
    lastUpdateTime = new Date();
  } catch (error) {
    renderError(error.message);
    isStale = true;
  }
  document.getElementById("error").hidden = !isStale;
  document.body.classList.toggle("stale", isStale);
  setTimeout(refreshPage, REFRESH_MILLIS);
}

document.getElementById("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams({ token: document.getElementById("token").value.trim() });
});
refreshPage();
