"""A real device, driven as docs/cli.md and docs/api.md say."""

import http.client
import json
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from urllib.parse import urlencode

from world import MEMBERS_SECRET

from minisync.facts import write_credentials
from minisync.meeting import dial, listen


def call(device, signer, store, **options):
    """Python dials and follows."""
    return dial(device.address, signer, MEMBERS_SECRET, store, **options)


def listen_to(device, signer, store, **options):
    """Python listens and leads. The device must report the same outcome, or a narrower one than cut."""
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as pool:
        report = pool.submit(device.post, "meetings", address=f"127.0.0.1:{server.getsockname()[1]}")
        meeting = listen(server, signer, MEMBERS_SECRET, store, **options)
    assert report.result()["outcome"].replace("partial", "cut") == meeting.outcome
    return meeting


class Device:
    def __init__(self, folder):
        self.folder = folder
        self.program = [os.environ["MEETSYNC"], "--dir", str(folder), "--json"]

    @classmethod
    def of(cls, folder, signer, credentials, **settings):
        """A device as it is after a wipe."""
        folder.mkdir(mode=0o700)
        credentials = write_credentials(MEMBERS_SECRET, credentials)
        for name, data in (("secret.key", signer.seed.hex().encode()), ("credentials", credentials)):
            (folder / name).touch(mode=0o600)
            (folder / name).write_bytes(data)
        settings.setdefault("bulletin_every", '"off"')  # so that it holds only the facts that a test gives it
        (folder / "config.toml").write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
        return cls(folder)

    def run(self, *arguments):
        return json.loads(
            subprocess.run([*self.program, *map(str, arguments)], stdout=subprocess.PIPE, check=True).stdout
        )

    @contextmanager
    def serving(self):
        try:
            self._start()
            yield self
        finally:
            self._stop(signal.SIGTERM)

    def restart(self, by=signal.SIGTERM):
        self._stop(by)
        self._start()

    def _start(self):
        self.daemon = subprocess.Popen([*self.program, "serve", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE)
        self.listen = json.loads(self.daemon.stdout.readline())["listen"]
        self.address = "127.0.0.1", int(self.listen.split(":")[1])

    def _stop(self, by):
        with self.daemon:
            self.daemon.send_signal(by)

    def ask(self, path, **query):
        """The same as `get`, but it returns a refusal too."""
        return self._request("GET", f"{path}?{urlencode(query)}", None, may_fail=True)

    def get(self, path, **query):
        return self._request("GET", f"{path}?{urlencode(query)}", None)

    def post(self, path, **body):
        return self._request("POST", path, json.dumps(body) if body else None)

    def add(self, encodings):
        """The result for each, or its code if it is refused."""
        results = self.post("facts", facts=[data.hex() for data in encodings])["results"]
        return [result.get("code") or result["result"] for result in results]

    def _request(self, method, path, body, may_fail=False):
        with closing(http.client.HTTPConnection("meetsync")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.connect(str(self.folder / "api.sock"))
            connection.request(method, "/v1/" + path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            answer = json.load(response)
        assert may_fail or response.status == 200, answer
        return answer
