"""One run of `meetsync serve`, from its start to its death."""
import json
import shutil
import subprocess
import threading

from .recorder import Api, NoAnswer


class Daemon(Api):
    def __init__(self, machine, folder, device=None):
        """Starts it. `device` is None for a courier, which only signs and is never judged."""
        recorder = machine.recorder
        super().__init__(recorder, next(recorder.numbers), folder)
        self.cursor, self.ids = 0, []
        self.following = threading.Lock()
        recorder.write("start", run=self.run, device=device)
        with open(machine.history / f"{device or f'{machine.index}-couriers'}.log", "ab") as log:
            command = [machine.program, "--json", "--dir", folder, "serve", "--listen", "127.0.0.1:0"]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log)
        with self.process.stdout as output:
            ready = json.loads(output.readline() or "{}")
        if "listen" not in ready:
            self.process.wait()
            self.report_death(ready.get("error"))
            raise NoAnswer("down")
        host, port = ready["listen"].rsplit(":", 1)
        self.address = (host, int(port))

    def report_death(self, error=None):
        free = shutil.disk_usage(self.folder.parent).free
        self.recorder.write("died", run=self.run, exit=self.process.returncode, error=error, free=free)

    def stop(self, signal):
        if self.process.poll() is not None and not self.closed:
            self.report_death()
        self.process.send_signal(signal)
        self.process.wait()
        self.close()

    def follow(self):
        """Reads arrivals to their end. These listings tell the judge which facts the device held, and when."""
        with self.following:
            while (page := self.get("arrivals", after=self.cursor))["ids"]:
                self.ids += page["ids"]
                self.cursor = page["next"]
