"""One machine's nodes."""

import contextlib
import fcntl
import http.client
import json
import os
import resource
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from layout import FILE, TrialError, call

READY_SECONDS = 180
ASK_SECONDS = 20
# A host's own addresses are never reached through a proxy.
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Host:
    def __init__(self, name, folder, data, work, cellgate):
        trial = json.loads((folder / FILE).read_text())
        self.name, self.folder, self.data, self.work, self.cellgate = name, folder, data, work, cellgate
        self.plan, self.cluster, self.loaders = trial["plan"], trial["nodes"], trial["loaders"]
        self.nodes = [node for node in self.cluster if node["host"] == name]
        self.client = self.loaders.index(name) if name in self.loaders else None
        if bool(self.nodes) == (self.client is not None):
            raise TrialError(f"{name} must be listed either with nodes or as a load host")
        # Other hosts can read whatever is in results.
        self.results = work / "results"
        self.results.mkdir(parents=True, exist_ok=True)
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))

    def flags(self, node):
        data = [] if node["role"] in ("gateway", "router") else ["--data", self.data / node["name"]]
        return ["--config", self.folder / "cluster.yaml", "--name", node["name"], *data]

    def seed(self):
        """Write the plan's history to this host's stores, before any node starts."""
        for node in self.nodes:
            if node["role"] == "store":
                size = ["--users", self.plan["users"], "--entries", self.plan["entries"]]
                print(call(self.cellgate, "lab", "seed", *size, *self.flags(node)), end="")

    def start(self):
        """Start whichever of this host's nodes are down, and its watcher."""
        for node in self.nodes:
            self.start_node(node)
        folders = ["--dir", self.folder, "--data", self.data, "--work", self.work]
        self.spawn("watch", sys.executable, Path(__file__).parent, "watch", "--host", self.name, *folders)

    def start_node(self, node):
        self.spawn(node["name"], self.cellgate, node["role"], *self.flags(node))

    def spawn(self, name, *command):
        # The process inherits the lock on its pid file, so a stale id is never signalled.
        if self.pid(name):
            return
        with open(self.work / f"{name}.pid", "a") as lock, open(self.log(name), "a") as log:
            fcntl.flock(lock, fcntl.LOCK_EX)  # It waits only for others who are asking for the id.
            lock.truncate(0)
            process = subprocess.Popen([str(word) for word in command], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                       pass_fds=[lock.fileno()], start_new_session=True)
            lock.write(str(process.pid))

    def log(self, name):
        return self.results / f"{name}.log"

    def say(self, text):
        """Log progress. Only the first load host prints it too, since it speaks for all."""
        line = f"{time.strftime('%H:%M:%S')} {text}"
        with open(self.log("trial"), "a") as log:
            print(line, file=log)
        if self.client == 0:
            print(line, flush=True)

    def pid(self, name):
        """Return a running process's id, or None."""
        with contextlib.suppress(FileNotFoundError, ValueError), open(self.work / f"{name}.pid") as lock:
            if not is_free(lock):
                return int(lock.read())
        return None

    def signal(self, name, number):
        with contextlib.suppress(ProcessLookupError):
            if pid := self.pid(name):
                os.kill(pid, number)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        while any(self.pid(name) for name in names):
            time.sleep(0.01)

    def stop(self):
        """Kill what start started here. The data stays."""
        self.kill("watch", *(node["name"] for node in self.nodes))

    def ready(self):
        """Wait until every cell is settled and every gateway has the routes."""
        began, wanted = time.monotonic(), sum(node["role"] == "gateway" for node in self.cluster)
        while True:
            state = "no member answers"
            with contextlib.suppress(TrialError):
                status = json.loads(call(self.cellgate, "status", "--json", "--dir", self.folder, timeout=ASK_SECONDS))
                settled, current = sum(cell["settled"] for cell in status["cells"]), status["gateways"]["current"]
                state = f"{settled} cells settled, {current} of {wanted} gateways current, leader {status['leader']}"
                if settled == len(status["cells"]) and current >= wanted:
                    print(f"{state}, after {time.monotonic() - began:.0f} s")
                    return
            if time.monotonic() - began > READY_SECONDS:
                raise TrialError(f"not ready: {state}")
            time.sleep(1)


def is_free(file):
    try:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def metrics(node):
    """Return those of a node's metrics that belong to its role, by their short names."""
    prefix = f"cellgate_{node['role']}_"
    with contextlib.suppress(OSError, http.client.HTTPException), direct.open(f"http://{node['metrics']}/metrics", timeout=1) as answer:
        lines = [line.removeprefix(prefix).rsplit(" ", 1) for line in answer.read().decode().splitlines() if line.startswith(prefix)]
        return {name: float(value) for name, value in lines}
    return {}


class Clock:
    """Seconds since an instant. It reads the wall clock only once, so that may jump."""

    def __init__(self, instant):
        self.instant = instant
        self.origin = time.monotonic() + instant - time.time()

    def now(self):
        return time.monotonic() - self.origin

    def sleep_until(self, second):
        time.sleep(max(second - self.now(), 0))
