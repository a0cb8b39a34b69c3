"""Turns a list of hosts and a plan into a cluster's configuration."""

import json
import subprocess

ROLES = ("controller", "store", "gateway", "load")
ACTIONS = ("freeze", "restart", "yield", "kill-leader", "outside", "mark")
FILE = "trial.json"


class TrialError(Exception):
    """A failure that needs no traceback."""


def call(*command, may_fail=False, **options):
    """Run a program to its end, and return what it printed. With may_fail, any output will do."""
    try:
        done = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE, text=True, **options)
    except subprocess.TimeoutExpired as error:
        raise TrialError(f"`{command[0]} {command[1]}` had not ended after {error.timeout:.0f} s") from error
    if done.returncode and not (may_fail and done.stdout):
        raise TrialError(f"`{command[0]} {command[1]}` exited with {done.returncode}")
    return done.stdout


def configure(hosts, plan, out, cellgate):
    """Write a cluster's configuration, keys and plan. Run it again to change the plan."""
    listed, plan = read_hosts(hosts), read_plan(plan)
    gateways, loaders = ([host for host, _, role in listed if role == wanted] for wanted in ("gateway", "load"))
    if not 1 <= len(loaders) <= 256:
        raise TrialError(f"{hosts} must have from 1 to 256 load hosts")
    if not 0 <= plan.get("probe_hosts", 0) < len(loaders):
        raise TrialError("the plan's probe_hosts must be fewer than the load hosts")
    sites = {}
    for host, name, role in listed:
        if role == "load":
            continue
        site = sites.setdefault(name, {"name": name, "stores": [], "gateways": []})
        if role == "controller":
            site["controller"] = host
        elif role == "store":
            site["stores"].append(host)
        else:
            site["gateways"].append({"host": host})
    share([host for site in sites.values() for host in site["gateways"]], plan.get("gateways", len(gateways)))
    out.mkdir(parents=True, exist_ok=True)
    (out / "sites.yaml").write_text(json.dumps({"plain_http": plan.get("plain_http", False), "sites": list(sites.values())}))
    nodes = json.loads(call(cellgate, "init", out / "sites.yaml", "--out", out, "--json"))["nodes"]
    (out / FILE).write_text(json.dumps({"plan": plan, "nodes": nodes, "loaders": loaders}))
    print(f"{len(nodes)} nodes and {len(loaders)} load hosts. Copy {out} to every host; it holds the cluster's secrets.")


def share(hosts, processes):
    for i, host in enumerate(hosts):
        host["count"] = max(len(range(i, processes, len(hosts))), 1)


def read_hosts(path):
    hosts = []
    for number, line in enumerate(path.read_text("utf-8-sig").splitlines(), 1):
        fields = tuple(line.partition("#")[0].split())
        if fields and (len(fields) != 3 or fields[2] not in ROLES or fields in hosts):
            raise TrialError(f"{path}:{number}: each line must be a different HOST SITE ROLE, with a role of {', '.join(ROLES)}")
        if fields:
            hosts.append(fields)
    return hosts


def read_plan(path):
    try:
        plan = json.loads(path.read_text("utf-8-sig"))
    except ValueError as error:
        raise TrialError(f"{path}: {error}") from error
    for key in ("users", "entries", "rate", "seconds", "steady", "steps"):
        if key not in plan:
            raise TrialError(f'{path} has no "{key}"')
    for number, step in enumerate(plan["steps"], 1):
        if step.get("do") not in ACTIONS or not 0 < step.get("at", 0) < step.get("until", 0) <= plan["seconds"]:
            raise TrialError(f'{path}: step {number} needs "at" and "until" within the run, and a "do" of {", ".join(ACTIONS)}')
    return plan
