"""Turns a list of hosts and a plan into a cluster's configuration."""

import json
import re
import subprocess

ROLES = ("controller", "store", "router", "gateway", "load")
ACTIONS = ("freeze", "restart", "kill", "cut", "yield", "kill-leader", "outside", "mark")
FILE = "trial.json"

WHOLE, NUMBER = ("a whole number, without quotes or a point", int), ("a number, without quotes", int, float)
TEXT, FLAG, LIST = ("text", str), ("true or false", bool), ("a list", list)
PLAN_KEYS = {"users": WHOLE, "entries": WHOLE, "gateways": WHOLE, "rate": NUMBER, "seconds": WHOLE, "steady": LIST, "steps": LIST,
             "probe_every": TEXT, "probe_hosts": WHOLE, "plain_http": FLAG, "skew_ms": WHOLE, "check_seconds": WHOLE,
             "round_trips_ms": LIST, "balance": FLAG}
STEP_KEYS = {"do": TEXT, "at": WHOLE, "until": WHOLE, "on": TEXT, "name": TEXT, "lost": LIST, "storm": NUMBER, "surge": NUMBER, "excused": FLAG}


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
    listed, plan_file, plan = read_hosts(hosts), plan, read_plan(plan)
    gateways, loaders = ([host for host, _, role in listed if role == wanted] for wanted in ("gateway", "load"))
    if not 1 <= len(loaders) <= 256:
        raise TrialError(f"{hosts} must have from 1 to 256 load hosts")
    if not 0 <= plan.get("probe_hosts", 0) < len(loaders):
        raise TrialError("the plan's probe_hosts must be fewer than the load hosts")
    sites = {}
    for host, name, role in listed:
        if role == "load":
            continue
        site = sites.setdefault(name, {"name": name, "stores": [], "routers": [], "gateways": []})
        if role == "controller":
            site["controller"] = host
        elif role in ("store", "router"):
            site[role + "s"].append(host)
        else:
            site["gateways"].append({"host": host})
    share([host for site in sites.values() for host in site["gateways"]], plan.get("gateways", len(gateways)))
    out.mkdir(parents=True, exist_ok=True)
    (out / "sites.yaml").write_text(json.dumps({"plain_http": plan.get("plain_http", False), "sites": list(sites.values())}))
    nodes = json.loads(call(cellgate, "init", out / "sites.yaml", "--out", out, "--json"))["nodes"]
    check_targets(plan_file, plan, nodes)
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
    check_keys(path, plan, PLAN_KEYS, ("users", "entries", "rate", "seconds", "steady", "steps"))
    if len(plan["steady"]) != 2 or not all(type(n) is int for n in plan["steady"]) or not 0 <= plan["steady"][0] < plan["steady"][1] <= plan["seconds"]:
        raise TrialError(f'{path}: "steady" must be [FROM, UNTIL], in whole seconds within the run')
    for number, step in enumerate(plan["steps"], 1):
        where = f"{path}: step {number}"
        check_keys(where, step, STEP_KEYS, ("do", "at", "until"))
        if step["do"] not in ACTIONS:
            raise TrialError(f'{where}: "do" is "{step["do"]}", and must be one of {", ".join(ACTIONS)}')
        if not 0 < step["at"] < step["until"] <= plan["seconds"]:
            raise TrialError(f'{where}: "at" and then "until" must be within the run')
        if "lost" in step and "name" not in step:
            raise TrialError(f'{where} has "lost", and so needs a "name"')
    return plan


def check_keys(where, values, known, needed):
    """A key that is misspelt must not turn into a run without its fault."""
    if not isinstance(values, dict):
        raise TrialError(f"{where} must be an object, with keys out of {', '.join(known)}")
    for key, value in values.items():
        if key not in known:
            raise TrialError(f'{where}: unknown key "{key}"; the keys here are {", ".join(known)}')
        what, *types = known[key]
        if type(value) not in types:
            raise TrialError(f'{where}: "{key}" must be {what}, not {json.dumps(value)}')
    for key in needed:
        if key not in values:
            raise TrialError(f'{where} has no "{key}"')


def check_targets(path, plan, nodes):
    """Refuse a step that would touch no node, or that names an unknown site."""
    for number, step in enumerate(plan["steps"], 1):
        try:
            pattern = re.compile(step.get("on", ""))
        except re.error as error:
            raise TrialError(f'{path}: step {number}: "on" is not a regular expression: {error}') from error
        if step["do"] not in ("outside", "mark") and not any(pattern.fullmatch(node["name"]) for node in nodes):
            raise TrialError(f'{path}: step {number} needs an "on" that matches the whole name of a node, such as {nodes[0]["name"]}')
        for site in step.get("lost", []):
            if not any(site == node["site"] for node in nodes):
                raise TrialError(f'{path}: step {number}: "lost" has {json.dumps(site)}, which is not a site')
