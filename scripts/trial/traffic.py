"""A load host's share of the traffic, and then of the check."""

import io
import json
import shutil
import time

import clocks
from exchange import CELLS_OF, fetch, gather, lacking, publishing, record_file, share
from layout import TrialError, call

SECOND = 10**9
# How long a load may outlast its plan, and its figures take.
GRACE_SECONDS = 90
RECORD_SECONDS = 90
CHECK_SECONDS = 900


def gateway_flags(host):
    """Deal each site's gateways out to the load hosts, so that each has some in every site.

    If some hosts only probe, they are dealt all the gateways too.
    """
    senders = len(host.loaders) - host.plan.get("probe_hosts", 0)
    client, clients = (host.client, senders) if host.client < senders else (host.client - senders, len(host.loaders) - senders)
    sites, flags = {}, ["--dir", host.folder]
    for node in host.cluster:
        if node["role"] == "gateway":
            sites.setdefault(node["site"], []).append(node["url"])
    for site, urls in sites.items():
        hands = max(len(urls), clients)
        for i in range(hands * client // clients, hands * (client + 1) // clients):
            flags += ["--gateway", f"{site}={urls[i % len(urls)]}"]
    return flags


def load(host, start):
    plan, record = host.plan, host.work / f"record-{start}"
    flags = ["--users", plan["users"], "--rate", plan["rate"], "--duration", f"{plan['seconds']}s",
             "--probe-every", plan.get("probe_every", "100ms"), "--client", f"{host.client}/{len(host.loaders)}", "--start", start,
             "--probers", plan.get("probe_hosts", 0)]
    flags += ["--balance"] * plan.get("balance", False)
    for step in plan["steps"]:
        for kind in ("storm", "surge"):
            if kind in step:
                flags += [f"--{kind}", step[kind], f"--{kind}-from", f"{step['at']}s", f"--{kind}-until", f"{step['until']}s"]
    with publishing(host, f"load-{start}") as publish, open(host.log("load"), "a") as log:
        if "round_trips_ms" in plan:
            (host.work / "status.json").write_text(call(host.cellgate, "status", "--json", "--dir", host.folder))
        clocks.require_agreement(host)
        totals = call(host.cellgate, "load", "--record", record, *flags, *gateway_flags(host), stderr=log,
                      timeout=start - time.time() + plan["seconds"] + GRACE_SECONDS)
        record.rename(host.results / record.name)
        publish(totals)
    host.say(f"load ended: {totals.strip()}")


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
    if "round_trips_ms" in plan:  # Rows and columns follow the sites' names in order.
        sites = sorted({node["site"] for node in host.cluster})
        known["round_trips_ns"] = {a: {b: ms * SECOND // 1000 for b, ms in zip(sites, row) if a != b} for a, row in zip(sites, plan["round_trips_ms"])}
        known["standbys"] = [cell["standby"] for cell in json.loads((host.work / "status.json").read_text())["cells"]]
    path = host.work / f"scenario-{start}.json"
    path.write_text(json.dumps(known))
    return path


def measure(host, start):
    """Take the figures of this host's own record, for the first load host to fetch."""
    with publishing(host, f"figures-{start}") as publish:
        publish(call(host.cellgate, "check", "--measure", "--record", host.results / f"record-{start}",
                     "--scenario", scenario(host, start), timeout=GRACE_SECONDS))


def check_seconds(host):
    return host.plan.get("check_seconds", CHECK_SECONDS)


def check(host, start):
    """Check this host's share of the cells, for the first load host to fetch."""
    with publishing(host, f"part-{start}") as publish, open(host.log("check"), "w") as log:
        cells = collect_cells(host, start)
        # A part that found a broken promise exits with 1, and still belongs in the verdict.
        publish(call(host.cellgate, "check", "--record", cells, "--scenario", scenario(host, start),
                     "--cells", f"{host.client}/{len(host.loaders)}", *gateway_flags(host),
                     may_fail=True, stderr=log, timeout=check_seconds(host)))


def collect_cells(host, start):
    """Copy this host's cells from every load host's record, and return their folder."""
    cells, clients = host.work / "cells", len(host.loaders)
    shutil.rmtree(cells, ignore_errors=True)

    def copy(name):
        client = host.loaders.index(name)
        bundle = io.BytesIO(fetch(name, f"{CELLS_OF}/{start}/{client}/{host.client}/{clients}", RECORD_SECONDS))
        for cell in share(host.client, clients):
            path = cells / record_file(cell, client)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(bundle.read(int(bundle.readline())))

    # Each host begins with a different peer, so none is asked by all at once.
    peers = host.loaders[host.client:] + host.loaders[:host.client]
    _, missing = gather(peers, copy, RECORD_SECONDS)
    if missing:
        raise TrialError(f"no record from {lacking(missing)}")
    host.say(f"has its cells from {clients} load hosts")
    return cells
