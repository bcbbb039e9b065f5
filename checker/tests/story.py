"""A short history of three honest devices, written by hand. Any labelled reply in it can be replaced by a lie."""


def view(id, author, via, **body):
    return {"id": id, "author": author, "via": via, "body": body, "bytes": f"#{id}"}


def enrollment(id, author, via, key, role):
    return view(id, author, via, kind="enrollment", key=key, role=role, scope="", guardians={"keys": [], "quorum": 0})


def roster(id, version, *members):
    return view(id, "A", "ea", kind="roster", team="t", version=version, members=list(members))


def error(code):
    return {"error": {"code": code}}


def status(**fields):
    return {"caught_up": True, "mended": None, "floods": [], "maintaining": False, **fields}


def page(*ids):
    return {"ids": list(ids)}


def in_force(version, *members, conflicts=()):
    return {"roster": {"version": version, "members": list(members)}, "conflicts": [{"version": each} for each in conflicts]}


def audit(**fields):
    counts = {"facts": 10, "live_facts": 9, "accepted_facts": 9, "trusted_keys": 3, "revoked_keys": 1, "conflicts": 1}
    return {**counts, "accepted_digest": "same", "verdicts_digest": "same", "disagreements": [], **fields}


KIT = [view("charter", "R", None, kind="charter", roots=["R"], quorum=1), enrollment("ea", "R", "charter", "A", "admin"),
       enrollment("eb", "R", "charter", "B", "admin"), enrollment("ec", "A", "ea", "C", "device")]
SUBKEY = enrollment("es", "C", "ec", "S", "subkey")
REVOCATION = view("rc", "A", "ea", kind="revocation", key="C", enrollment="ec", cosignatures=[])
ROSTERS = roster("r1", 1, "A"), roster("r2", 2, "B", "C"), roster("r3", 3, "A"), roster("r3b", 3, "B")
FIRST = "ea", "eb", "ec"
ALL = *FIRST, "r1", "r2", "r3", "r3b", "es", "rc"
COMPLETE = {"outcome": "complete"}


class Story:
    def __init__(self, lies):
        self.lies, self.told = lies, set()
        self.events, self.time, self.runs = [], 1000, {}
        self.note("kit", keys={"a": "A", "b": "B", "c": "C"}, facts=KIT)
        self.note("boot", machine=0, addresses={name: name for name in "abc"}, stale_after=10, patience=1)
        for chapter in self.first_meeting, self.rosters, self.theft, self.crash, self.wipe, self.damage, self.ending:
            chapter()
        assert self.told == lies.keys(), "a lie has no such label"

    def note(self, event, **fields):
        self.time += 0.01
        self.events.append({"event": event, "t": self.time, **fields})

    def said(self, label, truth):
        self.told |= {label} & self.lies.keys()
        return self.lies.get(label, truth)

    def call(self, device, op, reply, label=None, **args):
        number = len(self.events)
        self.note("request", n=number, run=self.runs[device], op=op, args=args)
        self.note("reply", n=number, body=self.said(label, reply), free=1 << 30)

    def follow(self, device, *ids, label=None):
        self.call(device, "arrivals", page(*ids), label)
        self.call(device, "arrivals", page())

    def start(self, device, *ids, label=None, **state):
        self.runs[device] = len(self.events)
        self.note("start", run=self.runs[device], device=device)
        self.call(device, "status", status(**state), f"status {label}")
        self.call(device, "trusted", error("stale"), f"answer {label}", key="A")
        self.follow(device, *ids, label=f"facts {label}")

    def link(self, device):
        self.note("link", device=device, up=True)

    def first_meeting(self):
        for device in "abc":
            self.start(device, *FIRST)
            self.link(device)
        self.call("a", "meetings", COMPLETE, "first meeting", address="b")
        self.call("a", "trusted", {"answer": "untrusted"}, "stranger", key="Z")

    def rosters(self):
        for fact in ROSTERS[:2]:
            self.call("a", "rosters", fact, fact["id"], team="t", members=fact["body"]["members"])
        self.call("a", "roster", in_force(2, "B", "C"), "two versions", team="t")
        self.call("a", "allowed", {"answer": "denied"}, "dropped member", key="A", team="t")
        for fact in ROSTERS[2:]:
            self.call("a", "rosters", fact, team="t", members=fact["body"]["members"])
        self.call("a", "roster", in_force(2, "B", "C", conflicts=[3]), "conflict", team="t")
        self.follow("a", "r1", "r2", "r3", "r3b", label="rosters arrive")

    def theft(self):
        self.call("c", "enrollments", SUBKEY, consent={"key": "S"}, even_if_stale=True)
        self.call("a", "facts", {"results": [{"id": "es", "result": "stored"}]}, facts=["#es"])
        self.call("a", "facts", {"results": [{"id": "bad", "result": "refused", "code": "badly_signed"}]}, "forgery", facts=["#bad"])
        self.call("a", "revocations", REVOCATION, key="C")
        self.call("a", "trusted", {"answer": "untrusted"}, "revoked key", key="C")
        self.call("a", "allowed", {"answer": "denied"}, "its subkey", key="S", team="t")
        self.follow("a", "es", "rc")
        self.follow("c", "es")
        self.call("c", "meetings", {"outcome": "refused"}, "thief calls", address="a")
        self.call("a", "meetings", COMPLETE, address="b")
        self.follow("b", *ALL[3:], label="meeting brings")
        self.call("b", "fact", REVOCATION, "read back", id="rc")

    def crash(self):
        self.start("b", *ALL, label="after a crash")
        self.link("b")
        self.call("b", "meetings", COMPLETE, address="a")
        self.call("b", "trusted", {"answer": "untrusted"}, "revoked key after a crash", key="C")
        self.time += 20
        self.call("b", "trusted", error("stale"), "long after", key="A")

    def wipe(self):
        self.note("fault", device="b", kind="flip")  # which must excuse nothing on the next disk
        self.note("fault", device="b", kind="new disk")
        self.note("emptied", device="b")
        self.start("b", "eb", label="after a wipe", caught_up=False)
        self.call("b", "facts", {"results": [{"id": "r1", "result": "pending"}]}, facts=["#r1"])
        self.start("b", "eb", caught_up=False)
        self.call("b", "facts", {"results": [{"id": "ea", "result": "stored"}]}, facts=["#ea"])
        self.follow("b", "ea", "r1", label="pending comes due")
        self.link("b")
        self.call("b", "meetings", {"outcome": "honest"}, address="a")
        self.call("b", "trusted", error("stale"), "half caught up", key="A")
        self.call("b", "status", status(caught_up=False))
        self.call("b", "meetings", COMPLETE, address="a")
        self.follow("b", "ec", *ALL[4:])

    def damage(self):
        self.note("fault", device="b", kind="flip")
        self.start("b", *ALL[:-1], label="on a damaged disk", mended="a fact", caught_up=False)
        if self.said("the power goes before the audit", False):
            self.start("b", *ALL[:-1], label="still unexamined", caught_up=False)
        self.note("examined", device="b")
        self.start("b", *ALL[:-1], label="after the repair", caught_up=False)
        self.link("b")
        self.call("b", "meetings", COMPLETE, address="a")
        self.follow("b", "rc")

    def ending(self):
        for device in "abc":
            self.call(device, "meetings", {"outcome": "refused"} if device == "c" else COMPLETE, address="b" if device == "a" else "a")
            self.call(device, "trusted", error("stale") if device == "c" else {"answer": "trusted"}, f"last answer of {device}", key="A")
            self.call(device, "audit", audit(), f"audit of {device}")
            self.follow(device)
            if self.said(f"{device} settles", True):
                self.note("final", device=device)
