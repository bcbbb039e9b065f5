"""Bytes in, with the error codes of docs/protocol.md."""


class Refused(Exception):
    def __init__(self, code, why):
        super().__init__(f"{code}: {why}")
        self.code = code


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def left(self):
        return len(self.data) - self.at

    def take(self, count):
        if count > self.left():
            raise Refused("malformed", "the bytes end too soon")
        self.at += count
        return self.data[self.at - count : self.at]

    def number(self, width, order="big"):
        return int.from_bytes(self.take(width), order)
