"""Gathers every host's results, and prints the verdict and each step's figures."""

import collections
import contextlib
import csv
import json
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from layout import TrialError, call
from traffic import SECOND, faults
from watch import SAMPLES, fetch

CHECK_SECONDS = 900


def write(host, start):
    folder = host.results / f"report-{start}"
    folder.mkdir(exist_ok=True)
    with ThreadPoolExecutor(32) as pool:
        run = Run(host, start, pool)
        parts = [host.work / f"part-{client}.json" for client in range(len(host.loaders))]
        list(pool.map(lambda path, name: path.write_bytes(fetch(name, f"part-{start}.json", CHECK_SECONDS)), parts, host.loaders))
    merged = subprocess.run([host.cellgate, "check", "--merge", *parts, "--series", folder / "series.csv"], stdout=subprocess.PIPE, text=True)
    if not merged.stdout:
        raise TrialError("the parts gave no verdict")
    run.cells = [cell for path in parts for cell in json.loads(path.read_text())["cells"]]
    run.series = list(csv.DictReader((folder / "series.csv").read_text().splitlines()))
    (folder / "events.jsonl").write_text(run.events_text)
    text = "\n".join([call(host.cellgate, "version").strip(), *run.lines(), "", merged.stdout])
    (folder / "report.txt").write_text(text)
    print(text, end="")
    if merged.returncode:
        raise TrialError("a promise was broken")


class Run:
    """What the hosts saw. Times are seconds from the agreed start."""

    def __init__(self, host, start, pool):
        self.plan, self.start, self.cells, self.series = host.plan, start, [], []
        self.roles = {node["name"]: node["role"] for node in host.cluster}
        self.hosts = {node["host"]: node["role"] for node in host.cluster} | dict.fromkeys(host.loaders, "load")
        self.samples = dict(zip(self.hosts, pool.map(self.read_samples, self.hosts)))
        notes = "".join(pool.map(lambda name: optional(name, f"faults-{start}.txt"), self.hosts))
        self.notes = sorted((float(at), text) for at, text in (line.split(" ", 1) for line in notes.splitlines()))
        self.events_text = call(host.cellgate, "events", "--json", "--last", 0, "--dir", host.folder)
        self.events = [json.loads(line) for line in self.events_text.splitlines()]
        for event in self.events:
            event["at"] = datetime.fromisoformat(event["time"]).timestamp() - start
        self.leaders = sorted(({**node["metrics"], "at": row["at"], "name": name} for row, name, node in self.nodes("controller", 0, float("inf"))
                               if node["metrics"].get("leading")), key=lambda row: row["at"])

    def read_samples(self, name):
        rows = []
        for line in optional(name, SAMPLES).splitlines():
            with contextlib.suppress(ValueError):  # A power loss may tear a line.
                rows.append(json.loads(line))
                rows[-1]["at"] -= self.start
        return rows

    def rows(self, role, begin, end):
        """Return the samples of each host that has the role."""
        return {name: within(rows, begin, end) for name, rows in self.samples.items() if self.hosts[name] == role}

    def nodes(self, role, begin, end):
        return [(row, name, node) for rows in self.samples.values() for row in within(rows, begin, end)
                for name, node in row["nodes"].items() if self.roles[name] == role]

    def lines(self):
        yield "hosts: " + tally(self.hosts.values()) + f"; {sum(not rows for rows in self.samples.values())} gave no samples"
        yield "processes: " + tally(self.roles.values())
        yield from self.window("steady", *self.plan["steady"])
        for step in self.plan["steps"]:
            if "name" in step:
                yield from self.window(step["name"], step["at"], step["until"])
            if "lost" in step:
                yield from self.outage(step, faults(self.plan).index(step))

    def window(self, name, begin, end):
        yield f"\n{name} ({begin} to {end} s)"
        if seconds := self.series[begin:end]:
            def column(key):
                return [float(second[key]) for second in seconds]
            yield (f"  results/s: mean {statistics.mean(column('requests')):.0f}, least {min(column('requests')):.0f}; "
                   f"most attempts/s {max(map(sum, zip(column('answered'), column('failed')))):.0f}; failed {sum(column('failed')):.0f}, "
                   f"at survivors {sum(column('failed_at_survivors')):.0f}; dropped {sum(column('dropped')):.0f}; late {sum(column('late')):.0f}")
            yield f"  each second's p99, ms: reads {spread(column('read_p99_ms'))}; writes {spread(column('write_p99_ms'))}"
        for role in ("store", "controller", "gateway", "load"):
            yield f"  {role}: {self.usage(role, begin, end)}"
        yield from self.control(begin, end)

    def usage(self, role, begin, end):
        named = {name: (rows[0], rows[-1]) for name, rows in self.rows(role, begin, end).items() if len(rows) > 1}
        busy = {name: 100 * (last["busy"] - first["busy"]) / (last["ticks"] - first["ticks"]) for name, (first, last) in named.items()}
        hosts, text = named.values(), f"host busy % {spread(busy.values())} ({max(busy, key=busy.get, default='none')})"
        used = [100 * (node["cpu"] - first["nodes"][name]["cpu"]) / (last["at"] - first["at"])
                for first, last in hosts for name, node in last["nodes"].items() if name in first["nodes"] and self.roles[name] == role]
        if nodes := [node for _, _, node in self.nodes(role, begin, end)]:
            text += f"; process CPU % {spread([share for share in used if share >= 0], '.1f')}; most MiB {max(node['mib'] for node in nodes)}"
        if role == "store" and nodes:
            text += f"; pace ms {spread([1000 * node['metrics'].get('pace_seconds', 0) for node in nodes])}"
        return text

    def control(self, begin, end):
        leaders = within(self.leaders, begin, end)
        lag = [1000 * row.get('lag_seconds{follower="standby"}', 0) for row in leaders]
        yield f"  leaders: {', '.join(dict.fromkeys(row['name'] for row in leaders))}; worst standby's apply lag, ms: {spread(lag)}"
        unsettled = [row["at"] for row in leaders if row.get("cells_unsettled")]
        unprotected = [row["at"] for row in leaders if row.get("cells_unprotected")]
        stale = [row["at"] for row in leaders if row.get("gateways_current", 0) < 0.99 * row.get("gateways", 0)]
        yield "  last seen, s: " + ", ".join(f"{what} {last(times, begin, leaders)}" for what, times in [
            ("a cell out of place", unsettled), ("a cell with no ready spare", unprotected), ("1% of gateways behind", stale)])
        moves = [event for event in within(self.events, begin, end) if "state" in event]
        if moves:
            # A spread that is sampled again before the next push is the same spread.
            pushes = {1000 * row.get("route_spread_seconds", 0) for row in within(leaders, moves[0]["at"] + 0.5, end)}
            yield f"  push to last gateway's confirmation, ms: {spread(pushes)}"
            yield "  cells isolated: " + tally(event["cause"] for event in moves if event["state"] == "isolated")
            for state in ("isolated", "open"):
                if times := [event["at"] - begin for event in moves if event["state"] == state]:
                    yield f"  decided {state}: {min(times):.3f} to {max(times):.3f} s"
        by_verb = {}
        for at, text in self.notes:
            if begin <= at < end:
                by_verb.setdefault(text.split()[0], []).append((at - begin, text))
        for notes in by_verb.values():
            yield f"  {notes[0][1]} at {notes[0][0]:.3f} s" + (f", and {len(notes) - 1} more by {notes[-1][0]:.3f} s" if notes[1:] else "")

    def outage(self, step, index):
        waits = [cell["faults"][index]["sites"].values() for cell in self.cells]
        for label, key in [("gap in a surviving site's writes", "gap_ns")] + [("wait from the fault", "ns")] * (step["do"] != "outside"):
            worst = sorted((max(wait[key] for wait in cell) / SECOND for cell in waits if cell), reverse=True)
            if worst:
                yield f"  longest {label}, s: slowest cell {worst[0]:.3f}, 10th {worst[9]:.3f}, 51st {worst[50]:.3f}, 100th {worst[99]:.3f}, fastest {worst[-1]:.3f}"


def optional(name, path):
    try:
        return fetch(name, path).decode(errors="replace")
    except TrialError:
        return ""


def within(rows, begin, end):
    return [row for row in rows if begin <= row["at"] < end]


def last(times, begin, rows):
    if not times:
        return "never"
    return "to the end" if times[-1] == rows[-1]["at"] else f"{times[-1] - begin:.1f}"


def spread(values, form=".0f"):
    return f"median {statistics.median(values):{form}}, most {max(values):{form}}" if values else "n/a"


def tally(items):
    return ", ".join(f"{name} {count}" for name, count in collections.Counter(items).items())
