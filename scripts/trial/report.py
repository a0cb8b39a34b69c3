"""Gathers what every host saw, and prints each step's figures. It checks nothing."""

import collections
import contextlib
import csv
import gzip
import json
import re
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from exchange import SEEN, fetch, gather, lacking, result
from host import ASK_SECONDS
from layout import TrialError, call
from traffic import SECOND, faults
from usage import Usage

# The longest waits for the hosts' samples, and meanwhile for the load hosts' figures.
SAMPLES_SECONDS, FIGURES_SECONDS = 30, 45
MERGE_SECONDS = 120
FULL_PERCENT = 90
BUSIEST_STORES, FULL_STORES, SLOWEST_CELLS = 3, 6, 5
ROLES = ("store", "controller", "router", "gateway", "load", "probe")
CODES = ("overloaded", "cell_unavailable", "outcome_unknown", "no_answer", "unsent", "garbled")
# These lines of the checker's report add to ours.
TOTALS = ("outage of", "read latency", "write latency", "requests/s:")
LEGEND = """Times are s from the step's start. x/y is median/most, over hosts or over seconds. A role's columns:
  hosts' % busy, steal, kernel, iowait | MB/s read, written | TCP segments/s in, out, resent | a process's CPU %, most MiB
busiest: a store (b3 is b-store-3), its host's % busy, steal, its CPU %, replies/s, of them shed, and segments/s both ways
cell: its gap; home+standby (host % busy) at its start > end; its probes that failed in the step; the most that one left late"""


def folder(host, start):
    path = host.results / f"report-{start}"
    path.mkdir(exist_ok=True)
    return path


def note_placement(host, start):
    """Save where the cells are before the run, without holding the load up."""
    def note():
        with contextlib.suppress(TrialError):
            status = call(host.cellgate, "status", "--json", "--dir", host.folder, may_fail=True, timeout=ASK_SECONDS)
            (folder(host, start) / "status.json").write_text(status)
    threading.Thread(target=note, daemon=True).start()


def merge(host, stage, summaries, *flags):
    """Return the checker's report on the load hosts' summaries."""
    paths = []
    for summary in summaries:
        paths.append(host.work / f"{stage}-{len(paths)}.json")
        paths[-1].write_bytes(summary)
    return call(host.cellgate, "check", "--merge", *paths, *flags, may_fail=True, timeout=MERGE_SECONDS)


def write(host, start):
    began, out = time.monotonic(), folder(host, start)
    run = Run(host, start)
    with ThreadPoolExecutor() as pool:
        for done in [pool.submit(read, host, out) for read in (run.read_samples, run.read_events, run.read_figures)]:
            try:
                done.result()
            except TrialError as error:
                run.gaps.append(str(error))
    host.say(f"gathered the figures in {time.monotonic() - began:.0f} s; they are kept in {out}")
    text = "\n".join([call(host.cellgate, "version").strip(), *run.lines(), ""])
    (out / "report.txt").write_text(text)
    print(text, end="", flush=True)
    (out / "timeline.txt").write_text("\n".join([*run.timeline(), ""]))


class Run:
    """What the hosts saw. Times are seconds from the agreed start."""

    def __init__(self, host, start):
        self.plan, self.start = host.plan, start
        self.nodes = {node["name"]: node for node in host.cluster}
        probers = host.loaders[len(host.loaders) - self.plan.get("probe_hosts", 0):]
        self.roles = {node["host"]: node["role"] for node in host.cluster} | dict.fromkeys(host.loaders, "load") | dict.fromkeys(probers, "probe")
        self.usage, self.leaders, self.events, self.first_places = {}, [], [], {}
        self.cells, self.series, self.totals = [], [], []
        self.gaps = []  # What could not be had.

    def read_samples(self, _host, _out):
        path = f"{SEEN}/{self.start}/{self.plan['seconds']}"
        # The few hosts that matter most are asked first.
        names = sorted(self.roles, key=lambda name: self.roles[name] == "gateway")
        seen, missing = gather(names, lambda name: fetch(name, path, ASK_SECONDS / 4), SAMPLES_SECONDS)
        self.usage = {name: Usage(gzip.decompress(data).decode(errors="replace"), self.start) for name, data in seen.items()}
        self.leaders = sorted(({**node["metrics"], "at": row["at"], "name": name} for row, name, node in self.samples("controller", 0, self.plan["seconds"])
                               if node["metrics"].get("leading")), key=lambda row: row["at"])
        if missing:
            raise TrialError(f"samples of hosts: {lacking(missing)}")

    def read_events(self, host, out):
        with contextlib.suppress(FileNotFoundError, ValueError):
            self.first_places = {cell["cell"]: cell for cell in json.loads((out / "status.json").read_text())["cells"]}
        text = call(host.cellgate, "events", "--json", "--last", 0, "--dir", host.folder, timeout=ASK_SECONDS)
        (out / "events.jsonl").write_text(text)
        events = [json.loads(line) for line in text.splitlines()]
        self.events = [{**event, "at": datetime.fromisoformat(event["time"]).timestamp() - self.start} for event in events if "state" in event]

    def read_figures(self, host, out):
        def figures(name):
            deaf[name] = int(re.search(rb"deaf for at most (\d+) ms", result(name, "load", self.start, FIGURES_SECONDS))[1])
            return result(name, "figures", self.start, FIGURES_SECONDS)

        deaf = {}
        summaries, missing = gather(host.loaders, figures, FIGURES_SECONDS)
        if missing:
            self.gaps.append(f"traffic and probes of load hosts: {lacking(missing)}")
        if summaries:
            text = merge(host, "figures", summaries.values(), "--series", out / "series.csv")
            self.totals = [line for line in text.splitlines() if line.startswith(TOTALS)]
            if probers := [deaf[name] for name in summaries if deaf[name]]:
                self.totals.append(f"longest that a load host did not look at its probes, ms: {spread(probers)}")
            self.cells = [cell for summary in summaries.values() for cell in json.loads(summary)["cells"] or []]
            self.series = [{key: float(value) for key, value in row.items()} for row in csv.DictReader((out / "series.csv").read_text().splitlines())]

    def hosts(self, role):
        return {name: usage for name, usage in self.usage.items() if self.roles[name] == role}

    def processes(self, role):
        """Return the usage of each node's host, by the node's name."""
        return {name: self.usage[node["host"]] for name, node in self.nodes.items() 
                if node["role"] == role == self.roles[node["host"]] and node["host"] in self.usage}

    def samples(self, role, begin, end):
        return [(row, name, row["nodes"][name]) for name, usage in self.processes(role).items() for row in usage.within(begin, end) if name in row["nodes"]]

    def lines(self):
        yield f"hosts: {tally(self.roles.values())}; processes: {tally(node['role'] for node in self.nodes.values())}"
        yield LEGEND
        yield from self.window("steady", *self.plan["steady"])
        for step in self.plan["steps"]:
            if "name" in step:
                yield from self.window(step["name"], step["at"], step["until"])
            if "lost" in step:
                yield from self.outage(step, faults(self.plan).index(step))
        yield ""
        yield from (line.partition("; nearest")[0] for line in self.totals)
        yield from (f"MISSING: {gap}" for gap in self.gaps)
        yield "check: NONE (nothing was checked for this report)"

    def window(self, name, begin, end):
        yield f"\n{name} ({begin} to {end} s)"
        yield from self.traffic(self.series[begin:end])
        for role in filter(self.hosts, ROLES):
            yield f" {role:<10} {self.role(role, begin, end)}"
        if cpu := [self.usage[node["host"]].cpu(name, begin, end) for name, node in self.nodes.items()
                   if node["role"] == "router" != self.roles[node["host"]] and node["host"] in self.usage]:
            yield f" hosts' routers, CPU % {spread(cpu)}"
        yield from self.stores(begin, end)
        yield from self.control(begin, end)

    def traffic(self, seconds):
        if not seconds:
            return

        def column(key):
            return [second[key] for second in seconds]
        yield (f" served/s mean {statistics.mean(column('requests')):.0f}, least {min(column('requests')):.0f}; "
               f"most attempts/s {max(second['answered'] + second['failed'] for second in seconds):.0f}; "
               f"p99 ms read {spread(column('read_p99_ms'))}, write {spread(column('write_p99_ms'))}")
        codes = counted({code: sum(column(code)) for code in CODES})
        yield (f" failed {sum(column('failed')):.0f}, at survivors {sum(column('failed_at_survivors')):.0f}{f' ({codes})' if codes else ''}; "
               f"generator dropped {sum(column('dropped')):.0f}, late {sum(column('late')):.0f}, probes late ms {spread(column('probes_late_ms'))}")

    def role(self, role, begin, end):
        hosts = [rates for usage in self.hosts(role).values() if (rates := usage.host(begin, end))]
        groups = [(("busy", "steal", "kernel", "iowait"), 1), (("read", "written"), 1e6), (("in", "out", "resent"), 1)]
        columns = [" ".join(spread([rates[key] / unit for rates in hosts]) for key in keys) for keys, unit in groups]
        if samples := self.samples(role, begin, end):
            cpu = [usage.cpu(name, begin, end) for name, usage in self.processes(role).items()]
            columns.append(f"{spread(cpu, '.1f' if role == 'gateway' else '.0f')} {max(node['mib'] for _, _, node in samples)}")
        return " | ".join(columns)

    def stores(self, begin, end):
        stores = self.processes("store")
        hosts = {name: rates for name, usage in stores.items() if (rates := usage.host(begin, end))}
        busiest = [f"{short(name)} {hosts[name]['busy']:.0f} {hosts[name]['steal']:.0f} {stores[name].cpu(name, begin, end):.0f} "
                   f"{stores[name].replies(name, begin, end):.0f} {stores[name].replies(name, begin, end, 'overloaded'):.0f} "
                   f"{hosts[name]['in'] + hosts[name]['out']:.0f}"
                   for name in sorted(hosts, key=lambda name: -hosts[name]["busy"])[:BUSIEST_STORES]]
        yield f" busiest: {'; '.join(busiest)}"
        full = {name: stretches for name, usage in stores.items() if (stretches := usage.full(begin, end, FULL_PERCENT))}
        longest = sorted(full, key=lambda name: -sum(until - since for since, until in full[name]))[:FULL_STORES]
        if full:
            yield f" {len(full)} over {FULL_PERCENT}%: " + ", ".join(f"{short(name)} {when(full[name], begin)}" for name in longest)

    def control(self, begin, end):
        leaders = within(self.leaders, begin, end)
        lag = [1000 * row.get('lag_seconds{follower="standby"}', 0) for row in leaders]
        arrival = [1000 * node["metrics"].get("arrival_delay_seconds", 0) for _, _, node in self.samples("store", begin, end)]
        shed = [100 * (1 - node["metrics"].get("admitted_ratio", 1)) for _, _, node in self.samples("store", begin, end)]
        states = {"unsettled": lambda row: row.get("cells_unsettled"), "unprotected": lambda row: row.get("cells_unprotected"),
                  "gateways behind": lambda row: row.get("gateways_current", 0) < 0.99 * row.get("gateways", 0)}
        last = {state: times[-1] for state, holds in states.items() if (times := [row["at"] for row in leaders if holds(row)])}
        yield (f" leader {','.join(dict.fromkeys(self.nodes[row['name']]['site'] for row in leaders))}; apply lag ms {spread(lag)}; held back % {spread(shed)}; arrival delay ms {spread(arrival)}"
               + "".join(f"; {state} to {'the end' if at == leaders[-1]['at'] else f'{at - begin:.1f}'}" for state, at in last.items()))
        if moves := within(self.events, begin, end):
            # A spread that is sampled again before the next push is the same spread.
            pushes = {1000 * row.get("route_spread_seconds", 0) for row in within(leaders, moves[0]["at"] + 0.5, end)}
            decided = [f"{state} {min(times):.2f} to {max(times):.2f}" for state in ("isolated", "open")
                       if (times := [event["at"] - begin for event in moves if event["state"] == state])]
            causes = tally(event["cause"] for event in moves if event["state"] == "isolated")
            yield f" moves: {'; '.join(filter(None, [causes, *decided]))}; push ms {spread(pushes)}"
        by_verb = {}
        for at, text in sorted(note for usage in self.usage.values() for note in usage.notes):
            if begin <= at < end:
                by_verb.setdefault(text.split()[0], []).append((at - begin, text))
        for notes in by_verb.values():
            yield f" {notes[0][1]} at {notes[0][0]:.3f}" + (f", and {len(notes) - 1} more by {notes[-1][0]:.3f}" if notes[1:] else "")

    def outage(self, step, index):
        outages = {cell["cell"]: cell["faults"][index] for cell in self.cells if cell["faults"][index]["sites"]}
        for label, key in [("gap", "gap_ns")] + [("wait", "ns")] * (step["do"] != "outside"):
            if worst := sorted((max(wait[key] for wait in outage["sites"].values()) / SECOND for outage in outages.values()), reverse=True):
                ranks = [f"{rank} {worst[at]:.2f}" for rank, at in [("slowest", 0), ("10th", 9), ("51st", 50), ("100th", 99), ("fastest", -1)] if at < len(worst)]
                yield f" cells' longest {label}: {', '.join(ranks)}"
        gaps = [(*max((wait["gap_ns"], wait["gap_from_ns"], site) for site, wait in outage["sites"].items()), cell) for cell, outage in outages.items()]
        for length, since, site, cell in sorted(gaps, reverse=True)[:SLOWEST_CELLS]:
            begin, end, outage = since / SECOND, (since + length) / SECOND, outages[cell]
            pairs = dict.fromkeys(self.pair(cell, at, begin, end) for at in (begin, end))
            yield (f"  cell {cell}: {end - begin:.2f} from {begin - step['at']:.1f} via {site}; {' > '.join(pairs)}; "
                   f"{counted(outage.get('codes', {})) or 'none failed'}; late {outage['late_ns'] / SECOND:.2f}")

    def pair(self, cell, at, begin, end):
        """Name a cell's home and standby at a time, each with how busy its host was from begin to end."""
        moves = [event for event in self.events if event["cell"] == cell and event["at"] <= at and event["state"] in ("open", "serving")]
        if not (place := moves[-1] if moves else self.first_places.get(cell)):
            return "?"

        def busy(name):
            usage = self.usage.get(self.nodes[name]["host"]) if name in self.nodes else None
            return f"({rates['busy']:.0f})" if usage and (rates := usage.host(begin, end)) else ""
        return "+".join(short(name) + busy(name) for name in (place["home_store"], place["standby_store"]))

    def timeline(self):
        yield "  s  served  failed  read_p99 write_p99 probes_late  store_busy  load_busy"
        stores, loaders = self.hosts("store").values(), self.hosts("load").values()
        for at in range(self.plan["seconds"]):
            second = self.series[at] if at < len(self.series) else collections.defaultdict(float)
            busy = [spread([share for usage in hosts if (share := usage.busy(at + 0.5)) is not None]) for hosts in (stores, loaders)]
            yield (f"{at:3} {second['requests']:7.0f} {second['failed_at_survivors']:7.0f} {second['read_p99_ms']:9.0f} {second['write_p99_ms']:9.0f} "
                   f"{second['probes_late_ms']:11.0f} {busy[0]:>11} {busy[1]:>10}")


def short(store):
    return store.replace("-store-", "")


def when(stretches, begin):
    return f"{stretches[0][0] - begin:.0f}..{stretches[-1][1] - begin:.0f}" + (
        f" ({sum(until - since for since, until in stretches):.0f} s)" if stretches[1:] else "")


def within(rows, begin, end):
    return [row for row in rows if begin <= row["at"] < end]


def spread(values, form=".0f"):
    return f"{statistics.median(values):{form}}/{max(values):{form}}" if values else "n/a"


def counted(counts):
    return ", ".join(f"{name} {count:.0f}" for name, count in sorted(counts.items(), key=lambda item: -item[1]) if count)


def tally(items):
    return counted(collections.Counter(items))
