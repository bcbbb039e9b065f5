"""A third history by hand: a key that comes back, a full disk, a full subtree, and a device with a fresh key.

    R ─┬─ A ─┬─ C           a, b and d are running
       │     ├─ T ── K      K is enrolled by B as well
       │     └─ F ── G      F is the admin of a team, and fills its allowance
       └─ B ─── D
"""
from .story import COMPLETE, CUT, KIT, NOT_AGREED, enrollment, error, export, notice, results, revocation, stale, status
from .witnesses import TRUSTED, UNTRUSTED, Witnesses, partial, roster

FIRST = "ea", "eb", "ec", "ed", "et", "ef", "eg"
ALL_CLEAR = status(stale=None)


def declined(key):
    return stale("revocation_declined", key=key)


def refusal(id, code):
    return {"results": [{"id": id, "result": "refused", "code": code}]}


class Limits(Witnesses):
    DEVICES = "abd"
    KIT = [
        *KIT, enrollment("ed", "B", "eb", "D", "device"), enrollment("et", "A", "ea", "T", "admin"), enrollment("ek", "T", "et", "K", "device"),
        enrollment("ek2", "B", "eb", "K", "device"), enrollment("ef", "A", "ea", "F", "admin", "n/f"), enrollment("eg", "F", "ef", "G", "device", "n/f"),
        enrollment("en", "B", "eb", "N", "device"), enrollment("es", "T", "et", "S", "device"),
        revocation("rk", "A", "K", "T"), notice("nk", "A", "rk"), notice("nc", "N", "rc"), revocation("rt", "A", "T"),
        revocation("rb", "B", "B"), revocation("rc", "A", "C"), revocation("rg", "F", "G"), revocation("rd", "B", "D"),
        *({**roster(f"j{version}", "F", "n/f", version), "bytes": f"#j{version}:600"} for version in (1, 2)),
    ]

    def chapters(self):
        return self.notice, self.consents, self.all_clear, self.recruit, self.full_disk, self.full_subtree

    def notice(self):
        """K is revoked together with its admin, so only the notice can carry that to b, which then gets K's second enrollment."""
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        self.call("a", "facts", {"results": [{"id": "rk", "result": "stored"}]}, "a revocation ahead of its enrollment", facts=["#rk"])
        self.follow("a", "rk")
        self.hand_in("a", "ek", "nk", "rt")
        self.call("a", "export", export([*FIRST, "nk", "rt"]), "export")
        self.follow("a")
        self.call("b", "meetings", COMPLETE, address="a")
        self.follow("b", "rt", "nk", label="the notice travels")
        self.follow("a")
        told = [{"event": "key_revoked", "key": key, "id": id} for key, id in (("T", "rt"), ("K", "rk"))]
        self.call("b", "events", {"events": told[:self.said("events told", 2)], "next": "nk"}, after="eg")
        self.hand_in("b", "ek2")
        self.ask("b", "trusted", UNTRUSTED, "the key that came back", key="K")
        self.hand_in("d", "ek2", "nk", "rt")
        self.hand_in("a", "ek2")

    def consents(self):
        for label, device, sponsor, owner_agrees in (
            ("with the owner's word", "d", "A", True), ("unasked", "d", "A", False), ("to a device", "d", "C", True),
            ("to a revoked admin", "d", "T", True), ("to an admin below it", "a", "F", True),
        ):
            reply = {"key": "D"} if label == "with the owner's word" else error("not_entitled")
            self.ask(device, "consents", reply, f"a consent {label}", sponsor=sponsor, owner_agrees=owner_agrees)

    def all_clear(self):
        """b was called, so no report of a meeting binds it. Its own status does."""
        self.time += 20
        self.call("d", "meetings", COMPLETE, address="b")
        self.follow("d")
        self.call("b", "status", ALL_CLEAR, given={"key": "B", "standing": "trusted", "facts": 11})
        self.ask("b", "trusted", TRUSTED, "after the status", key="A")
        self.time += 20
        self.ask("b", "trusted", stale("expired", seconds=20), "long after the status", key="A")

    def recruit(self):
        self.runs["n"] = len(self.events)
        self.note("start", run=self.runs["n"], device=None)
        self.status("n", 2, "a recruit before its meeting", caught_up=False)
        self.call("n", "recruit calls", COMPLETE, "a recruit calls", address="a")
        self.status("n", 11, "a recruit after its meeting")
        self.call("n", "trusted", TRUSTED, "a recruit asks about its witness", key="A")

    def full_disk(self):
        self.call("d", "meetings", COMPLETE, address="a")
        self.free = self.said("room on the disk", 0)
        self.ask("d", "facts", refusal("rb", "disk_full"), "a revocation on a full disk", facts=["#rb"])
        self.ask("d", "trusted", declined("C"), None, key="C")
        self.free = 1 << 30
        self.ask("d", "trusted", declined("B"), "the declined key", key="B")
        self.ask("d", "trusted", declined("B"), "a key below it", key="D")
        self.ask("d", "trusted", declined("C"), "a key that a peer's revocation named", key="C")
        self.ask("d", "trusted", TRUSTED, "a key beside it", key="A")
        if state := self.said("it is called, after this status", None):
            self.call("d", "status", state, given={"key": "D", "standing": "trusted", "facts": 11})
            self.call("b", "meetings", COMPLETE, address="d")
            self.ask("d", "trusted", TRUSTED, None, key="A")
            self.ask("b", "trusted", NOT_AGREED, None, key="A")
        self.start("d", *FIRST, "ek2", "nk", "rt")
        self.call("d", "meetings", COMPLETE, address="a")
        self.ask("d", "trusted", declined("B"), "the declined key after a restart", key="B")

    def full_subtree(self):
        self.time += 20
        fall = self.said("b meets d, which is revoked after so many seconds", None)
        if fall is not None:
            self.link("d")
            self.call("b", "meetings", COMPLETE, address="d")
            self.follow("b")
            self.time += fall
            self.hand_in("b", "rd")
        self.call("a", "facts", {"results": [{"id": id, "result": "stored"} for id in ("j1", "j2", "rg")]}, facts=["#j1:600", "#j2:600", "#rg"])
        self.follow("a", "j1", "j2", "rg")
        self.call("b", "meetings", partial("F"), address="a")
        self.follow("b", "j1", label="a full subtree brings")
        self.ask("b", "trusted", NOT_AGREED, "a key in a full subtree", key="G")
        self.ask("b", "roster", NOT_AGREED, None, team="n/f")
        self.ask("b", "trusted", NOT_AGREED, None, key="S")  # cut off, but b has never heard of it
        self.ask("b", "trusted", UNTRUSTED, "a revoked key beside a full subtree", key="K")
        self.ask("b", "trusted", TRUSTED, "the key of a full subtree", key="F")
        self.ask("b", "roster", {"roster": None, "conflicts": []}, "another team", team="n/other")
        self.start("b", *FIRST, "rt", "nk", "ek2", *["rd"] * (fall is not None), "j1")
        self.call("b", "meetings", CUT, address="a")
        self.follow("b", label="after a restart it brings")
        self.ask("b", "trusted", NOT_AGREED, "a stranger beside a full subtree", key="Z")


class PendingNotice(Limits):
    def chapters(self):
        return (self.pending_notice,)

    def pending_notice(self):
        """N's enrollment is not held, so N's notice waits."""
        self.start("a", *FIRST)
        self.call("a", "facts", results("nc", "pending"), facts=["#nc"])
        self.ask("a", "explain", {"standing": "revoked"}, "the key in the notice", key="C")


class AnswersOnPendingNotices(Limits):
    KIT = [*Limits.KIT, notice("nt", "N", "rt"), roster("t1", "T", "t", 1)]

    def chapters(self):
        return (self.answers,)

    def answers(self):
        """a lacks N's enrollment, so it knows of T's revocation only by a notice that waits. K is below T."""
        self.start("a", *FIRST, "ek")
        self.start("b", *FIRST, "ek")
        self.link("b")
        self.call("a", "meetings", COMPLETE, address="b")
        self.ask("a", "trusted", TRUSTED, "before the notice comes", key="T")
        self.call("a", "facts", results("nt", "pending"), facts=["#nt"])
        self.ask_about_all("this run")
        self.start("a", *FIRST, "ek")
        self.hand_in("b", "t1")
        self.call("a", "meetings", COMPLETE, address="b")
        self.follow("a")  # it rightly leaves T's roster behind
        self.follow("b", "rt")
        self.ask_about_all("the next run")

    def ask_about_all(self, run):
        self.ask("a", "trusted", {**UNTRUSTED, "witness": None}, f"the key in {run}", key="T")
        self.ask("a", "trusted", {**UNTRUSTED, "witness": None}, None, key="K")
        self.ask("a", "trusted", TRUSTED, f"another key in {run}", key="C")


class DeclinedWitness(Limits):
    def chapters(self):
        return [self.declined_witness]

    def declined_witness(self):
        """a's only witness is d, and then a's disk declines the revocation of d's sponsor."""
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        self.call("a", "meetings", COMPLETE, address="d")
        self.follow("a")
        self.time += self.said("seconds since the meeting", 0)
        self.free = self.said("room on the disk", 0)
        self.ask("a", "facts", refusal("rb", "disk_full"), None, facts=["#rb"])
        self.ask("a", "trusted", declined("B"), "a key that only its witness ties to it", key="C")


class FloodAfterRepair(Witnesses):
    KIT = [*Limits.KIT, *({**roster(f"j{version}", "F", "n/f", version), "bytes": f"#j{version}:600"} for version in (3, 4, 5))]

    def chapters(self):
        return self.flood, self.restore

    def flood(self):
        """b is damaged just after meeting a, so some of F's flood may wait on its disk. One allowance of it, at most."""
        self.start("a", *FIRST, "j1", "j2", "j3", "j4", "j5")
        self.link("a")
        self.start("b", *FIRST[:-2])
        self.note("fault", device="b", kind="backup", copy="old")
        self.start("b", *FIRST[:-2])
        self.call("b", "meetings", CUT, address="a")
        self.note("fault", device="b", kind="delete")
        self.start("b", mended="a file", caught_up=False)
        self.note("examined", device="b")
        self.start("b", *FIRST[:-2], caught_up=False)
        self.call("b", "meetings", CUT, address="a")
        self.follow("b", "ef", "j1", "j2", label="with the enrollment")
        self.call("b", "meetings", CUT, address="a")
        self.follow("b", label="later")

    def restore(self):
        self.note("emptied", device="b")
        self.note("fault", device="b", kind="restore", copy="old")
        self.start("b", *FIRST[:-2], caught_up=False)
        self.call("b", "meetings", CUT, address="a")
        self.follow("b", "ef", "j1", label="after a restore")


class AwaitedEnrollment(Limits):
    KIT = [*Limits.KIT, enrollment("ek3", "F", "ef", "K", "device", "n/f")]

    def chapters(self):
        return (self.awaits,)

    def awaits(self):
        """a lacks the enrollment of K by F, whose subtree can be full."""
        for device in "ab":
            self.start(device, *FIRST, "ek", *self.said("what cuts K off", ["rt"]))
            self.link(device)
        self.call("a", "meetings", COMPLETE, address="b")
        self.ask("a", "trusted", stale("fact_awaited", signer="F"), None, key="K")


class AwaitedRevocations(Limits):
    """F's subtree can be full. Its deputy H has enrolled and revoked seven keys, and F the first of them again."""
    KIT = [
        *Limits.KIT, enrollment("eh", "F", "ef", "H", "admin", "n/f"), enrollment("ei", "H", "eh", "I", "device", "n/f"),
        *(enrollment(f"ep{n}", "H", "eh", f"P{n}", "device", "n/f") for n in range(7)),
        *(revocation(f"rp{n}", "H", f"P{n}") for n in range(7)), enrollment("ep", "F", "ef", "P0", "device", "n/f"),
    ]

    def __init__(self, lies):
        self.KIT = [fact for fact in self.KIT if fact["id"] not in {"rg", *lies.get("never signed", ())}]
        super().__init__(lies)

    def chapters(self):
        return (self.awaits,)

    def awaits(self):
        self.said("never signed", ())
        for device in "ab":
            self.start(device, *FIRST, "eh", "ei", *self.said("held", []))
            self.link(device)
        self.call("a", "meetings", COMPLETE, address="b")
        self.ask("a", "trusted", stale("fact_awaited", signer=self.said("signer", "H")), None, key=self.said("key", "I"))


class WitnessInSmallTeam(Limits):
    DEVICES = "bdg"

    def chapters(self):
        return (self.comes_back,)

    def comes_back(self):
        """d is wiped. Its witnesses are g, whose admin's subtree can be full, and then one that shares only the root with it."""
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        self.note("emptied", device="d")
        self.note("fault", device="d", kind="wipe")
        self.start("d", *FIRST, caught_up=False)
        self.call("d", "meetings", COMPLETE, address="g")
        if self.said("it meets another", False):
            self.call("d", "meetings", COMPLETE, address="b")
        self.ask("d", "trusted", stale("unconfirmed", branch="F"), None, key="G")
