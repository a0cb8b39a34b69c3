"""Turns one host's samples into rates. Times are seconds from the agreed start."""

import bisect
import contextlib
import json
from itertools import pairwise

SHARES = ("busy", "steal", "kernel", "iowait")


class Usage:
    def __init__(self, text, start):
        self.rows, self.notes = [], []
        for line in text.splitlines():
            with contextlib.suppress(ValueError):  # A power loss may tear a line.
                if line.startswith("{"):
                    self.rows.append(json.loads(line))
                    self.rows[-1]["at"] -= start
                else:
                    at, note = line.split(" ", 1)
                    self.notes.append((float(at), note))
        self.rows.sort(key=lambda row: row["at"])
        self.times = [row["at"] for row in self.rows]

    def within(self, begin, end):
        return self.rows[bisect.bisect_left(self.times, begin):bisect.bisect_left(self.times, end)]

    def span(self, begin, end):
        """Return the samples of a time, or if it has fewer than two, those on either side."""
        if len(rows := self.within(begin, end)) > 1:
            return rows
        return self.rows[max(bisect.bisect_right(self.times, begin) - 1, 0):bisect.bisect_left(self.times, end) + 1]

    def host(self, begin, end):
        """Return the machine's SHARES in percent and its other counters for each second, or {} if they are unknown."""
        rows = self.span(begin, end)
        return between(rows[0], rows[-1]) if rows else {}

    def busy(self, second):
        return self.host(second, second + 0.001).get("busy")

    def full(self, begin, end, percent):
        """Return the stretches of a time in which the machine was busier than percent."""
        stretches = []
        for first, last in pairwise(self.rows):
            if begin <= (first["at"] + last["at"]) / 2 < end and between(first, last).get("busy", 0) > percent:
                since = stretches.pop()[0] if stretches and stretches[-1][1] == first["at"] else first["at"]
                stretches.append((since, last["at"]))
        return stretches

    def rate(self, name, begin, end, read):
        """Return the rise a second in a node's counter, which read takes from its sample. A restart resets it."""
        known = [(row["at"], value) for row in self.span(begin, end) if name in row["nodes"] and (value := read(row["nodes"][name])) is not None]
        if len(known) < 2:
            return 0
        return sum(now - was if now >= was else now for (_, was), (_, now) in pairwise(known)) / (known[-1][0] - known[0][0])

    def cpu(self, name, begin, end):
        return 100 * self.rate(name, begin, end, lambda node: node["cpu"])

    def replies(self, name, begin, end, status=""):
        def read(node):
            if not node["metrics"]:
                return None  # It did not answer.
            return sum(value for key, value in node["metrics"].items() if key.startswith('replies_total{status="' + status))
        return self.rate(name, begin, end, read)


def between(first, last):
    rise = {key: last["host"][key] - value for key, value in first["host"].items()}
    if rise["ticks"] <= 0:
        return {}
    return {key: 100 * value / rise["ticks"] if key in SHARES else value / (last["at"] - first["at"]) for key, value in rise.items()}
