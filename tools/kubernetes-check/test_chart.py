"""Renders the Helm chart and checks its objects against the limits of Kubernetes."""

import json
import subprocess
import unittest
from pathlib import Path

import yaml

CHART_DIRECTORY = Path(__file__).resolve().parents[2] / "deploy/helm/mergepool"
HOST_KEY = "kubernetes.io/hostname"
ZONE_KEY = "topology.kubernetes.io/zone"


def render_chart(values, release_name="shop"):
    result = subprocess.run(
        ["helm", "template", release_name, CHART_DIRECTORY, "--namespace=sales", "--kube-version=1.28.0", "--values=-"],
        input=json.dumps({"image": "mergepool", "allowPlaintext": True, **values}),
        capture_output=True,
        text=True,
        check=False,
    )
    if result.returncode != 0:
        raise ValueError(result.stderr)
    return [manifest for manifest in yaml.safe_load_all(result.stdout) if manifest]


def select_objects(manifests, kind):
    return {manifest["metadata"]["name"]: manifest for manifest in manifests if manifest["kind"] == kind}


def get_pod_spec(manifests, name):
    return select_objects(manifests, "StatefulSet")[name]["spec"]["template"]["spec"]


def get_spread_constraints(values, name):
    return {
        constraint["topologyKey"]: (constraint["whenUnsatisfiable"], constraint.get("minDomains"))
        for constraint in get_pod_spec(render_chart(values), name)["topologySpreadConstraints"]
    }


def list_headless_services(manifests, pod_template):
    return [
        name
        for name, service in select_objects(manifests, "Service").items()
        if service["spec"].get("clusterIP") == "None"
        and service["spec"]["selector"].items() <= pod_template["metadata"]["labels"].items()
    ]


class ChartTest(unittest.TestCase):
    def test_requires_one_host_per_blob_server_and_three_zones(self):
        for server_count in (3, 5):
            self.assertEqual(
                get_spread_constraints({"blobServer": {"replicas": server_count}}, "shop-blob"),
                {HOST_KEY: ("DoNotSchedule", server_count), ZONE_KEY: ("DoNotSchedule", 3)},
            )

    def test_needs_no_zone_label_with_one_zone(self):
        self.assertEqual(get_spread_constraints({"zoneCount": 1}, "shop-blob"), {HOST_KEY: ("DoNotSchedule", 3)})

    def test_prefers_different_hosts_and_zones_for_storage_nodes(self):
        self.assertEqual(
            get_spread_constraints({}, "shop-node-default"),
            {HOST_KEY: ("ScheduleAnyway", None), ZONE_KEY: ("ScheduleAnyway", None)},
        )

    def test_refuses_invalid_names(self):
        longest_group_name = "g" * (52 - len("shop-node-"))
        render_chart({"storageNode": {"groups": {longest_group_name: 1, "7": 1}}})
        for group_name in ("Sales", "eu_west", "eu.west", "eu-", "", longest_group_name + "g"):
            with self.subTest(group_name), self.assertRaisesRegex(ValueError, f'"shop-node-{group_name}" must have'):
                render_chart({"storageNode": {"groups": {group_name: 1}}})
        with self.assertRaisesRegex(ValueError, '"shop-EU" must have'):
            render_chart({"storageNode": {"subdomains": {"default": "EU"}}})
        with self.assertRaisesRegex(ValueError, "at most 52 characters"):
            render_chart({}, "r" * 45)

    def test_refuses_more_than_1000_pods_in_one_subdomain(self):
        render_chart({"storageNode": {"groups": {"default": 900, "second": 95}}})
        with self.assertRaisesRegex(ValueError, '"pods" has 1001 Pods'):
            render_chart({"storageNode": {"groups": {"default": 900, "second": 96}}})

    def test_refuses_subdomain_of_unknown_group(self):
        with self.assertRaisesRegex(ValueError, 'names the group "second"'):
            render_chart({"storageNode": {"subdomains": {"second": "east"}}})

    def test_gives_each_pod_of_a_region_one_headless_service(self):
        groups = {f"g{index}": 100 for index in range(30)}
        subdomains = {f"g{index}": f"nodes-{index // 10}" for index in range(30)}
        manifests = render_chart({"storageNode": {"groups": groups, "subdomains": subdomains}})

        for name, stateful_set in select_objects(manifests, "StatefulSet").items():
            service_name = "shop-" + subdomains.get(name.removeprefix("shop-node-"), "pods")
            self.assertEqual(stateful_set["spec"]["serviceName"], service_name)
            self.assertEqual(list_headless_services(manifests, stateful_set["spec"]["template"]), [service_name])
            arguments = get_pod_spec(manifests, name)["containers"][0]["args"]
            self.assertIn(f"--advertised-host=$(POD_NAME).{service_name}.sales.svc", arguments)
        executor_template = select_objects(manifests, "PodTemplate")["shop-executor"]["template"]
        self.assertEqual(list_headless_services(manifests, executor_template), [])

    def test_passes_kms_key_only_to_external_store(self):
        store = {"kmsKeyId": "alias/shop"}
        manifests = render_chart({"store": store, "blobServer": {"replicas": 0}})
        for name in ("shop-node-default", "shop-scheduler"):
            self.assertIn("--store-kms-key-id=alias/shop", get_pod_spec(manifests, name)["containers"][0]["args"])
        with self.assertRaisesRegex(ValueError, "store.kmsKeyId needs blobServer.replicas=0"):
            render_chart({"store": store})
