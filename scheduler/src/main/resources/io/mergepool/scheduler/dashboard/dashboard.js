"use strict";

// Names and causes come from tenants. They reach the page only as text nodes and title attributes.
const REFRESH_MILLIS = 2000;
const BACKLOG_WARNING_FRACTION = 0.8;
const CHART = { left: 52, right: 636, top: 8, bottom: 148 };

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
  const headings = columns.map(([heading, className]) => createElement("th", className, heading));
  const tableRows = rows.map((row) => createElement("tr", "", ...columns.map(([, className, getContent]) => {
    const cell = createElement("td", className, getContent(row));
    cell.title = cell.textContent;
    return cell;
  })));
  if (rows.length === 0) {
    tableRows.push(createElement("tr", "", createElement("td", "empty", "None")));
  }
  document.getElementById(id).replaceChildren(createElement("tr", "", ...headings), ...tableRows);
}

/** Draws step areas. Each series is [class name, key of a history entry]. */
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
  for (const [className, key] of seriesList) {
    const steps = history.map((entry) => `H${getX(entry.epochMillis)}V${getY(entry[key])}`).join("");
    chart.append(createSvgElement("path", { class: className, d: `M${CHART.left},${CHART.bottom}${steps}V${CHART.bottom}Z` }));
  }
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
    ["Tenant", "", (tenant) => tenant.isPaused ? `${tenant.name} (paused)` : tenant.name],
    ["Weight", "number", (tenant) => String(tenant.weight)],
    ["", "plot", (tenant) => createBar(tenant.heldSlotCount / scale, tenant.entitledSlotCount / scale)],
    ["Held", "number", (tenant) => formatNumber(tenant.heldSlotCount)],
    ["Share", "number", (tenant) => formatNumber(tenant.entitledSlotCount)],
    ["Waiting", "number", (tenant) => formatNumber(tenant.waitingJobCount)],
  ], tenants);
}

function renderNodes(nodes) {
  renderTable("nodes", [
    ["Node", "", (node) => node.name],
    ["", "plot", (node) => createBar(node.backlogFraction, 1, node.backlogFraction >= BACKLOG_WARNING_FRACTION)],
    ["Of bound", "number", (node) => formatPercent(node.backlogFraction)],
    ["Rows", "number", (node) => formatNumber(node.backlogRowCount)],
    ["Row bound", "number", (node) => formatNumber(node.maxBacklogRowCount)],
  ], nodes);
}

function renderJobs(data) {
  const jobColumn = ["Job", "", (job) => job.jobId];
  const tenantColumn = ["Tenant", "", (job) => job.tenantName];
  const shardColumn = ["Table / shard", "", (job) => job.tableName ? `${job.tableName} / ${job.shardIndex}` : ""];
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

async function refreshPage() {
  const errorElement = document.getElementById("error");
  try {
    const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? "";
    const response = await fetch("/dashboard/data", { headers: { Authorization: `Bearer ${token}` } });
    if (!response.ok) {
      throw new Error(await response.text());
    }
    const data = await response.json();
    document.getElementById("scheduler-name").textContent = data.schedulerName;
    renderSummary(data.summary);
    renderChart("pool-chart", data.history, [["capacity", "slotCount"], ["used", "runningJobCount"]]);
    renderChart("queue-chart", data.history, [["waiting", "waitingJobCount"]]);
    renderTenants(data.tenants);
    renderNodes(data.nodes);
    renderJobs(data);
    errorElement.hidden = true;
  } catch (error) {
    errorElement.textContent = `No current data: ${error.message}`;
    errorElement.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_MILLIS);
}

refreshPage();
