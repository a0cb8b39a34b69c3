"""A load host's share of the traffic, and then of the check."""

import json
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import clocks
from layout import TrialError, call
from watch import fetch

CELLS = 256
SECOND = 10**9
PATIENCE_SECONDS = 120


def gateway_flags(host):
    """Deal each site's gateways out to the load hosts, so that each has some in every site."""
    sites, flags = {}, ["--dir", host.folder]
    for node in host.cluster:
        if node["role"] == "gateway":
            sites.setdefault(node["site"], []).append(node["url"])
    for site, urls in sites.items():
        clients = len(host.loaders)
        hands = max(len(urls), clients)
        for i in range(hands * host.client // clients, hands * (host.client + 1) // clients):
            flags += ["--gateway", f"{site}={urls[i % len(urls)]}"]
    return flags


def load(host, start):
    clocks.require_agreement(host)
    plan, record = host.plan, host.work / f"record-{start}"
    flags = ["--users", plan["users"], "--rate", plan["rate"], "--duration", f"{plan['seconds']}s",
             "--probe-every", plan.get("probe_every", "100ms"), "--client", f"{host.client}/{len(host.loaders)}", "--start", start]
    for step in plan["steps"]:
        if "storm" in step:
            flags += ["--storm", step["storm"], "--storm-from", f"{step['at']}s", "--storm-until", f"{step['until']}s"]
    with open(host.log("load"), "a") as log:
        print(call(host.cellgate, "load", "--record", record, *flags, *gateway_flags(host), stderr=log), end="", flush=True)
    record.rename(host.results / record.name)  # Checkers wait for it there, so they see only whole files.


def faults(plan):
    return [step for step in plan["steps"] if "lost" in step]


def scenario(host, start):
    plan = host.plan
    known = {
        "skew_ns": clocks.skew_ms(host) * SECOND // 1000,
        "steady_from_ns": plan["steady"][0] * SECOND, "steady_until_ns": plan["steady"][1] * SECOND,
        "faults": [{"name": step["name"], "sites": step["lost"], "at_ns": step["at"] * SECOND, "until_ns": step["until"] * SECOND,
                    "excused": step.get("excused", False)} for step in faults(plan)],
    }
    path = host.work / f"scenario-{start}.json"
    path.write_text(json.dumps(known))
    return path


def check(host, start):
    cells = host.work / "cells"
    shutil.rmtree(cells, ignore_errors=True)

    def copy(wanted):
        cell, client = wanted
        path = f"cell-{cell:03}/client-{client}.rec"
        (cells / path).parent.mkdir(parents=True, exist_ok=True)
        (cells / path).write_bytes(fetch(host.loaders[client], f"record-{start}/{path}", PATIENCE_SECONDS))

    clients = len(host.loaders)
    files = [(cell, client) for cell in range(host.client, CELLS, clients) for client in range(clients)]
    random.shuffle(files)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(copy, files))
    command = [host.cellgate, "check", "--record", cells, "--scenario", scenario(host, start), "--cells", f"{host.client}/{clients}"]
    # A part that found a broken promise exits with 1, and still belongs in the verdict.
    part = subprocess.run([str(word) for word in command + gateway_flags(host)], stdout=subprocess.PIPE).stdout
    (host.work / "part").write_bytes(part)
    (host.work / "part").rename(host.results / f"part-{start}.json")
    if not part:
        raise TrialError("the check gave no result")
