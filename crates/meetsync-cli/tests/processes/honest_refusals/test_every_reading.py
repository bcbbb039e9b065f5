"""Each operation of the API that reads, on a partial, a new and a compacted device, against a whole one with the same
history. A reply is the whole device's, or says that it may be incomplete, or is a refusal."""

import json
import os
import random
import unittest
from urllib.parse import urlencode

from one_secret import ask
from test_lacking_facts import TwoRegions

TEAMS = "north/a", "north/b", "south/a"
# They sign or store something. Their own tests have what they refuse.
WRITING = """allowances battery bundles/catch-up bundles/vouch compaction consents console console-pairing cosignatures datagram declare-current
declare-handed-in-again earlier-keys enrollment-batches enrollments facts facts-ahead handover/consent handover/late-copy
handover/takeover meetings restart revocation-batches revocation-batches-for-later revocations revocations-for-later
rosters signed-requests snapshots welcome"""
# They describe this device, or hand out what it holds, and so claim nothing about the network.
ABOUT_ITSELF = """activity arrivals bundles/checkpoint bundles/start coverage events export export/file export/orphans facts/{id}
meetings metrics names openapi.json peers reach status"""
LEFT_OUT = {f"post {path}" for path in f"{WRITING} audit challenges urgent-export".split()} | {
    f"get {path}" for path in ABOUT_ITSELF.split()
}
# Who vouched and when, and what is sealed anew each time.
OWN_FIELDS = {"age_seconds", "witness", "agreed", "now", "since", "growing", "welcome", "datagram"}


def comparable(fields):
    in_order = {name: sorted(value, key=str) if name == "keys" else value for name, value in fields.items()}
    return {name: None if name in OWN_FIELDS else value for name, value in in_order.items()}


def may_be_incomplete(reply):
    return reply.get("gap") or reply.get("preview", reply).get("stale") or reply.get("is_complete") is False


class EveryReading(TwoRegions):
    def play(self, draw):
        """In each team a member is dropped, one is revoked and one moves. One team's admin falls."""
        admins = {team: self.admin(f"admin{n}", team) for n, team in enumerate(TEAMS)}
        self.keys, self.signers = [self.root.key, "11" * 32], []
        for n, (team, admin) in enumerate(admins.items()):
            members = [self.member(admin, f"member{n}{m}", "--label", f"tablet {n}{m}") for m in range(3)]
            dropped, stolen, moved = draw.sample(members, 3)
            app = dropped.sponsor(f"app{n}", "--role", "subkey", "--label", f"app {n}")
            self.keys += [one.key for one in (admin, app, *members)]
            self.signers += [(team, app), (team, admin)]
            admin.ok("roster", "sign", team, admin.key, *(one.key for one in members), "--even-if-stale")
            self.gather(admin, dropped)
            admin.ok("roster", "remove", team, dropped.key, "--even-if-stale")
            if draw.random() < 0.7:
                self.root.ok("roster", "remove", team, stolen.key, "--even-if-stale")
            admin.ok("revoke", stolen.key, "--yes")
            sponsor = draw.choice(list(admins.values()))
            sponsor.ok("enroll", ask(moved, sponsor), "--role", "device", "--even-if-stale", "--yes")
            self.keys.append(moved.key)
        self.gather(*admins.values())
        self.devices = {name: self.admin(name, "north/a") for name in ("whole", "compacted")}
        self.devices["partial"] = self.admin("partial", "north/a", keep="north/a")
        new = self.root.sponsor("new", "--role", "admin", "--scope", "north/a")
        self.fallen_team = draw.choice(TEAMS)
        self.root.ok("revoke", admins[self.fallen_team].key, "--yes")
        self.gather(*self.devices.values())
        self.devices["compacted"].ok("compact", "--yes")
        self.gather(*(device.serve() for device in self.devices.values()))
        self.devices["new"] = new.serve()

    def readings(self):
        keys, teams = [{"key": key} for key in self.keys], [{"team": team} for team in TEAMS]
        pairs = [key | team for key in keys for team in teams]
        of_keys = """credentials earlier-keys handover/progress handover/takeover later-keys move-plan must-disconnect
        revocation-plan revocation-preview trusted welcome"""
        return {
            **{f"get {path}": keys for path in of_keys.split()},
            **{f"get {path}": teams for path in ("cut-off", "recipients", "roster", "roster-history", "team")},
            **{f"get {path}": pairs for path in ("access", "allowed", "explain")},
            **{f"get {path}": [{}] for path in ("fleet", "handover/late-copy", "handover/needs", "replaced-keys")},
            **{f"get {path}": [{}, *({"scope": team} for team in TEAMS)] for path in ("devices", "revocations", "teams")},
            "get conflicts": [{}, {"unsettled": "true"}, *teams],
            "get datagram": [key | {"max_bytes": 1000} for key in keys],
            "get keys": [{"prefix": key[:8]} for key in self.keys],
            "get search": [{"text": text} for text in ("tablet", "app", "north", "south")],
            "get successor-roster": [team | {"old": key, "new": "22" * 32} for key in self.keys for team in teams],
            "post summaries": [{"keys": [key]} for key in self.keys],
            "post revocation-batch-plans": [{"keys": [key]} for key in self.keys],
            "post unenrolled": [{"keys": [key]} for key in self.keys],
            "post request-reviews": [{"requests": []}],
            "post verifications": [{"team": team, "signer": signer} for team, signer in self.signers],
        }

    def read(self, device, own, operation, arguments):
        method, path = operation.split()
        if path == "verifications":
            team, challenge = arguments["team"], device.ok("challenge")["challenge"]
            signed = arguments["signer"].ok("sign", os.devnull, "--for", own, "--team", team, "--challenge", challenge)
            arguments = {"team": team, "request": signed["request"]}
        if method == "get":
            path, arguments = f"{path}?{urlencode(arguments)}", None
        status, reply = device.api(method.upper(), f"/v1/{path}", arguments)
        self.assertNotEqual(status, 500, reply)
        if reply.get("answer") == "denied" and reply.get("why") == "cut_off":
            reply["why"] = "unknown"  # Cut-off enrollments do not travel, so even whole devices differ in that.
        if reply.get("member_stale") and device is self.devices["partial"]:
            self.assert_a_member_is_refused(device, reply)
            reply["member_stale"] = None  # All the rest must still be the whole device's.
        return json.loads(json.dumps(reply), object_hook=comparable)

    def assert_a_member_is_refused(self, device, view):
        """A cut-off member may have been enrolled again in a scope that is not kept."""
        cut_off = [one["key"] for one in view["members"] if one["standing"] == "cut_off"]
        replies = [device.api("GET", f"/v1/allowed?key={key}&team={view['team']}")[1] for key in cut_off]
        self.assertIn(view["member_stale"], [reply.get("error", {}).get("stale") for reply in replies])

    def assert_only_what_is_cut_off_is_in_doubt(self, operation, arguments, whole):
        """Not even a whole device knows that it had all that the fallen admin signed."""
        if "gap" in whole:
            scope = arguments.get("team") or arguments.get("scope") or self.fallen_team
            self.assertEqual((whole["gap"], scope), ("cut_off", self.fallen_team), operation)
        elif operation == "get earlier-keys" and may_be_incomplete(whole):
            self.assertEqual(self.devices["whole"].standing(arguments["key"]), "unknown")
        else:
            self.assertEqual(bool(may_be_incomplete(whole)), operation == "get later-keys", operation)

    def assert_each_reply_is_true(self, seed):
        self.play(random.Random(seed))
        readings, own = self.readings(), {name: device.key for name, device in self.devices.items()}
        paths = self.root.api("GET", "/v1/openapi.json")[1]["paths"]
        operations = {f"{method} {path.removeprefix('/v1/')}" for path, methods in paths.items() for method in methods}
        self.assertEqual(operations, LEFT_OUT | set(readings), "add each new operation to this test")
        untrue = {}
        for operation, calls in readings.items():
            for arguments in calls:
                replies = {name: self.read(device, own[name], operation, arguments) for name, device in self.devices.items()}
                whole = replies.pop("whole")
                self.assert_only_what_is_cut_off_is_in_doubt(operation, arguments, whole)
                if "north/a" in (arguments.get("team"), arguments.get("scope")):
                    # The gap that the whole device has too excuses no difference.
                    self.assertEqual(replies["partial"].pop("gap", None), whole.pop("gap", None), "it keeps that team")
                for name, reply in replies.items():
                    refuses = "error" in reply or "unknown_sponsor" in reply.get("risks", [])
                    if "must_disconnect" in reply and self.devices[name].standing(arguments["key"]) == "unknown":
                        # If the device has ever let this key in, it was cut off. Only one that has not caught up cannot tell.
                        self.assertEqual(reply, {"must_disconnect": name != "new"}, (name, arguments))
                        continue
                    if reply != whole and not refuses and not may_be_incomplete(reply):
                        untrue.setdefault(f"{operation} on the {name} device", f"{arguments}\n  says {reply}\n  for  {whole}")
        self.assertFalse(list(untrue), "\n".join(f"\n{where}: {what}" for where, what in untrue.items()))

    def test_seed_1(self):
        self.assert_each_reply_is_true(1)

    def test_seed_2(self):
        self.assert_each_reply_is_true(2)

    def test_seed_7(self):
        self.assert_each_reply_is_true(7)


if __name__ == "__main__":
    unittest.main()
