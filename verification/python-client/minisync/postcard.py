"""As much of postcard as meetings use. A codec has `read(reader)` and `write(value)`."""

from collections import namedtuple

from .reader import Refused

Codec = namedtuple("Codec", "read write")


def _read_varint(reader):
    value = 0
    for shift in range(0, 70, 7):
        byte = reader.number(1)
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value
    raise Refused("malformed", "a varint is too long")


def _write_varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _write_varint(value >> 7)


def mapped(codec, after_reading, before_writing):
    return Codec(lambda reader: after_reading(codec.read(reader)), lambda value: codec.write(before_writing(value)))


def fixed(count):
    return Codec(lambda reader: reader.take(count), bytes)


def list_of(codec):
    return Codec(
        lambda reader: [codec.read(reader) for _ in range(VARINT.read(reader))],
        lambda values: VARINT.write(len(values)) + b"".join(map(codec.write, values)),
    )


def optional(codec):
    return Codec(
        lambda reader: codec.read(reader) if BOOL.read(reader) else None,
        lambda value: b"\0" if value is None else b"\1" + codec.write(value),
    )


def fields(*codecs):
    return Codec(
        lambda reader: [codec.read(reader) for codec in codecs],
        lambda values: b"".join(codec.write(value) for codec, value in zip(codecs, values, strict=True)),
    )


def one_of(numbers=None, /, **variants):
    """Numbered in the order given, but for those in `numbers`. A value is (name, *fields)."""
    numbers = {name: place for place, name in enumerate(variants)} | (numbers or {})
    names = {number: name for name, number in numbers.items()}

    def read(reader):
        number = VARINT.read(reader)
        if number not in names:
            raise Refused("malformed", f"{number} is the number of nothing")
        return names[number], *fields(*variants[names[number]]).read(reader)

    return Codec(read, lambda value: VARINT.write(numbers[value[0]]) + fields(*variants[value[0]]).write(value[1:]))


VARINT = Codec(_read_varint, _write_varint)
SIGNED = mapped(VARINT, lambda n: n >> 1 ^ -(n & 1), lambda n: n << 1 ^ n >> 63)
BYTE = Codec(lambda reader: reader.number(1), lambda value: bytes([value]))
BOOL = mapped(BYTE, bool, int)
BYTES = Codec(lambda reader: reader.take(VARINT.read(reader)), lambda data: VARINT.write(len(data)) + data)
STRING = mapped(BYTES, lambda data: data.decode("latin-1"), str.encode)
