"""A TCP relay in front of a daemon, which can take its link down or cut a meeting at a chosen byte. It also overhears callers."""
import collections
import contextlib
import math
import random
import socket
import threading

OVERHEARD_READS = 3


class Relay:
    def __init__(self, address):
        self.listener = socket.create_server(address)
        self.target = None
        self.cut_share = 0
        self.sockets = set()
        self.overheard = collections.deque(maxlen=50)  # how recent callers began, read by read
        threading.Thread(target=self.accept, daemon=True).start()

    def connect(self, target):
        """Sends callers on to `target`. None takes the link down, with the meetings on it."""
        self.target = target
        if target is None:
            hang_up(*self.sockets.copy())

    def accept(self):
        while True:
            with contextlib.suppress(OSError):
                caller, _ = self.listener.accept()
                threading.Thread(target=self.serve, args=(caller,), daemon=True).start()

    def serve(self, caller):
        self.sockets.add(caller)
        target = self.target
        with contextlib.suppress(OSError), caller:
            if target:
                with socket.create_connection(target) as daemon:
                    back = threading.Thread(target=self.pump, args=(daemon, caller), daemon=True)
                    back.start()
                    self.overheard.append(self.pump(caller, daemon))
                    back.join()
        self.sockets.discard(caller)

    def pump(self, source, sink):
        allowance = int(2 ** random.uniform(0, 17)) if random.random() < self.cut_share else math.inf
        opening = []
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while allowance and (data := source.recv(min(allowance, 1 << 16))):
                sink.sendall(data)
                allowance -= len(data)
                if len(opening) < OVERHEARD_READS:
                    opening.append(data)
            if allowance:
                sink.shutdown(socket.SHUT_WR)
                return opening
        hang_up(source, sink)
        return []


def hang_up(*sockets):
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)
