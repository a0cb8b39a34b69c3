"""How hosts read one another's results. Every wait here has a limit.

A host publishes each stage's result as a file, or else why the stage failed, so that
nobody waits for what will never come.
"""

import contextlib
import gzip
import http.client
import http.server
import queue
import re
import threading
import time
import urllib.error
from http import HTTPStatus

from host import direct
from layout import TrialError

PORT = 11999
CELLS = 256
SAMPLES = "samples.jsonl"
CLOCK, SEEN, RESULT, CELLS_OF = "clock", "seen", "result", "cells"
# The first packets to a new peer can take seconds, so many are asked at once.
PEERS_AT_ONCE = 128
# A server holds a request for a result that is not ready, which saves asking again and again.
HOLD_SECONDS, SILENCE_SECONDS = 10, 15
PROGRESS_SECONDS = 30
# Samples from this long before and after a run belong to it.
MARGIN_SECONDS = 10


def share(checker, checkers):
    return range(checker, CELLS, checkers)


def record_file(cell, client):
    return f"cell-{cell:03}/client-{client}.rec"


@contextlib.contextmanager
def publishing(host, name):
    """Give a function that publishes a stage's result. If the stage fails, publish why."""
    result, failure, draft = host.results / f"{name}.gz", host.results / f"{name}.failed", host.work / f"{name}.draft"
    result.unlink(missing_ok=True)
    failure.unlink(missing_ok=True)

    def put(path, data):
        draft.write_bytes(data)
        draft.rename(path)

    try:
        yield lambda text: put(result, gzip.compress(text.encode(), 1))
    except (TrialError, OSError) as error:
        put(failure, str(error).encode())
        raise


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024  # Every checker asks at once.

    def __init__(self, host):
        super().__init__((host.name if host.name.startswith("127.") else "", PORT), Results)
        self.host = host


class Results(http.server.SimpleHTTPRequestHandler):
    """Serves the files in a host's results, and a few views of them."""

    def __init__(self, request, address, server):
        self.host = server.host
        super().__init__(request, address, server, directory=self.host.results)

    def do_GET(self):
        if self.path == f"/{CLOCK}":
            self.answer(repr(time.time()).encode())
        elif match := re.fullmatch(rf"/{SEEN}/(\d+)/(\d+)", self.path):
            self.answer(self.seen(*map(int, match.groups())))
        elif match := re.fullmatch(rf"/{RESULT}/([a-z]+)-(\d+)", self.path):
            if self.awaited(match[2], "load", match[1]):
                self.answer((self.host.results / f"{match[1]}-{match[2]}.gz").read_bytes())
        elif match := re.fullmatch(rf"/{CELLS_OF}/(\d+)/(\d+)/(\d+)/(\d+)", self.path):
            if self.awaited(match[1], "load"):
                self.answer(self.cells(*map(int, match.groups())))
        else:
            super().do_GET()

    def answer(self, body, status=HTTPStatus.OK):
        with contextlib.suppress(ConnectionError):  # The asker has given up.
            self.send_response(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    def awaited(self, start, *stages):
        """Report whether the last of these stages has its result. If not, answer with why."""
        deadline = time.monotonic() + HOLD_SECONDS
        while not (self.host.results / f"{stages[-1]}-{start}.gz").exists():
            for stage in stages:
                with contextlib.suppress(FileNotFoundError):
                    self.answer((self.host.results / f"{stage}-{start}.failed").read_bytes(), HTTPStatus.GONE)
                    return False
            if time.monotonic() > deadline:
                self.answer(b"not finished", HTTPStatus.NOT_FOUND)
                return False
            time.sleep(0.25)
        return True

    def seen(self, start, seconds):
        """Return a run's samples, and then its notes on faults."""
        lines = [line for line in (self.host.results / SAMPLES).read_bytes().splitlines()
                 if (at := re.match(rb'{"at":(\d+)', line)) and -MARGIN_SECONDS <= int(at[1]) - start <= seconds + MARGIN_SECONDS]
        with contextlib.suppress(FileNotFoundError):
            lines += (self.host.results / f"faults-{start}.txt").read_bytes().splitlines()
        return gzip.compress(b"\n".join(lines), 1)

    def cells(self, start, client, checker, checkers):
        """Return a checker's share of this host's record: each file's length on a line, and then the file."""
        files = ((self.host.results / f"record-{start}" / record_file(cell, client)).read_bytes() for cell in share(checker, checkers))
        return b"".join(b"%d\n%s" % (len(data), data) for data in files)

    def log_message(self, *_):
        pass


def fetch(name, path, patience):
    """Return something from a host's results, trying for up to patience seconds."""
    deadline = time.monotonic() + patience
    while True:
        try:
            with direct.open(f"http://{name}:{PORT}/{path}", timeout=SILENCE_SECONDS) as answer:
                return answer.read()
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code == HTTPStatus.GONE:
                raise TrialError(error.read().decode()) from error
            if time.monotonic() > deadline:
                raise TrialError(f"fetch {path} from {name}: {error}") from error
            time.sleep(1)


def result(name, stage, start, patience):
    """Return what a host published for a stage of a run."""
    return gzip.decompress(fetch(name, f"{RESULT}/{stage}-{start}", patience))


def gather(names, function, seconds, progress=None, decisive=False):
    """Call function for each name, and return the results and the failures, by name.

    It returns within seconds whatever the calls do, and until then tells progress how many have ended.
    If one failure is decisive, it returns at the first.
    """
    waiting, ended = queue.SimpleQueue(), queue.SimpleQueue()
    for name in names:
        waiting.put(name)

    def work():
        with contextlib.suppress(queue.Empty):
            while True:
                name = waiting.get_nowait()
                try:
                    ended.put((name, function(name), None))
                except (TrialError, OSError, ValueError) as error:
                    ended.put((name, None, str(error)))

    for _ in range(min(len(names), PEERS_AT_ONCE)):
        threading.Thread(target=work, daemon=True).start()
    results, failures, began, told = {}, {}, time.monotonic(), 0
    while len(results) + len(failures) < len(names) and (passed := time.monotonic() - began) < seconds:
        if progress and passed >= told + PROGRESS_SECONDS:
            told = passed
            progress(len(results) + len(failures))
        with contextlib.suppress(queue.Empty):
            name, value, failure = ended.get(timeout=1)
            if failure is None:
                results[name] = value
            else:
                failures[name] = failure
                if decisive:
                    return results, failures
    return results, {name: failures.get(name, f"nothing in {seconds} s") for name in names if name not in results}


def lacking(failures):
    """Describe gather's failures in a line."""
    names = list(failures)
    return f"{len(names)} ({', '.join(names[:5])}{', ...' * (len(names) > 5)}; the first: {failures[names[0]]})"
