"""What the tests of meetings share."""

from minisync import follower, leader
from minisync.verdicts import Verdicts


def give(device, facts):
    assert set(device.add(fact.encode() for fact in facts)) == {"stored"}


def give_both(device, store, facts):
    give(device, facts)
    for fact in facts:
        store.add(fact)


def names(meeting):
    return {message[0] for message in meeting.heard}


def standing(device, actor):
    return device.get("explain", key=actor.key.hex())["standing"]


def complete(device, meeting):
    """Checks the outcome against the device's own audit, which shares nothing with its meetings."""
    assert meeting.outcome == "complete"
    assert Verdicts(meeting.store).accepted_digest().hex() == device.post("audit")["accepted_digest"]
    return meeting


def play(monkeypatch, part):
    """Python says what `part` says, in either role, and then Bye."""

    def part_and_bye(meeting):
        part(meeting)
        meeting.send("Bye")

    monkeypatch.setattr(leader, "lead", part_and_bye)
    monkeypatch.setattr(follower, "follow", part_and_bye)
