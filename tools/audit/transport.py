"""A minimal HTTP/1.1 JSON client that never retries, so the caller sees every attempt."""

import asyncio
import collections
import json
import math
import re
import time

CONTENT_LENGTH = re.compile(rb"content-length: *(\d+)", re.IGNORECASE)


def parse_endpoints(text):
    """Parses 'ID=HOST:PORT,...' into a mapping from replica id to Endpoint."""
    endpoints = {}
    for item in text.split(","):
        match = re.fullmatch(r"([^=]+)=(.+):(\d+)", item)
        if not match:
            raise ValueError(f"endpoint {item!r} is not of the form ID=HOST:PORT")
        endpoints[match[1]] = Endpoint(match[2], int(match[3]))
    return endpoints


def is_definite(answer):
    return answer["outcome"] in ("ok", "rejected")


class Endpoint:
    """One replica's HTTP address, with a pool of idle connections and its recent clock tokens."""

    def __init__(self, host, port):
        self.host = host
        self.port = port
        self.idle_connections = []
        self.clock_tokens = collections.deque(maxlen=64)
        self.is_reachable = True

    async def get_status(self, timeout_s):
        """Returns the replica's status, and keeps its clock token."""
        request_time = time.monotonic()
        answer = await self.send_request("/v1/status", timeout_s=timeout_s)
        if "clock_token" in answer:
            usable_time = time.monotonic() + answer["clock_min_age_ms"] / 1000
            self.clock_tokens.append((answer["clock_token"], request_time, usable_time))
        return answer

    def format_clock_query(self):
        """Returns the query string for a read that is sent now, with the newest token that is old enough."""
        now = time.monotonic()
        for token, request_time, usable_time in reversed(self.clock_tokens):
            if usable_time <= now:
                return f"?clock_token={token}&clock_elapsed_ms={math.ceil(1000 * (now - request_time))}"
        return ""

    async def send_request(self, path, body=None, timeout_s=6.0):
        """POSTs body, or GETs if it is None. A transport failure has the outcome 'unknown'."""
        try:
            answer = await asyncio.wait_for(self._exchange_messages(path, body), timeout_s)
            self.is_reachable = True
            return answer
        except (OSError, EOFError, asyncio.TimeoutError) as error:
            self.is_reachable = False
            while self.idle_connections:
                self.idle_connections.pop()[1].close()
            return {"outcome": "unknown", "reason": "transport_" + type(error).__name__}

    async def _exchange_messages(self, path, body):
        if self.idle_connections:
            reader, writer = self.idle_connections.pop()
        else:
            reader, writer = await asyncio.open_connection(self.host, self.port)
        method = "GET" if body is None else "POST"
        payload = json.dumps(body) if body else ""
        try:
            writer.write(
                f"{method} {path} HTTP/1.1\r\nHost: {self.host}:{self.port}\r\n"
                f"Content-Length: {len(payload)}\r\n\r\n{payload}".encode()
            )
            headers = await reader.readuntil(b"\r\n\r\n")
            answer = json.loads(await reader.readexactly(int(CONTENT_LENGTH.search(headers)[1])))
        except BaseException:
            writer.close()
            raise
        self.idle_connections.append((reader, writer))
        return answer
