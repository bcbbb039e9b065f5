"""Apps and the real `meetsync` program in one network, with nothing between them but texts and TCP."""

import json
import os
import subprocess
from pathlib import Path

from example import join_by_invitation, meet_over_tcp
from meetsync import (
    Denial, Device, EarlierKey, Guardians, Invitation, MeetsyncError, Need, Outcome, Role, Standing,
    read_bundle, read_cosignature, read_paper,
)
from support import GIVE_UP_SECONDS, NetworkTest, new_signer


class Program:
    """One device of the program's."""

    def __init__(self, test, name):
        self.test = test
        self.command = [os.environ["MEETSYNC"], "--json", "--log", "off", "--dir", test.folder(name)]

    def __call__(self, *arguments, status=0):
        run = subprocess.run([*self.command, *arguments], capture_output=True, timeout=GIVE_UP_SECONDS)
        self.test.assertEqual(run.returncode, status, run.stdout + run.stderr)
        return json.loads(run.stdout)

    def key(self):
        return self("key")["key"]

    def serve(self):
        daemon = subprocess.Popen([*self.command, "serve", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE)
        self.test.addCleanup(daemon.communicate)
        self.test.addCleanup(daemon.terminate)
        host, port = json.loads(daemon.stdout.readline())["listen"].split(":")
        self.address = host, int(port)

    def meet(self, app):
        self.test.assertEqual(meet_over_tcp(app, self.address).outcome, Outcome.COMPLETE)


class FoundedByTheProgram(NetworkTest):
    def setUp(self):
        super().setUp()
        self.hq = Program(self, "hq")
        self.hq("found")
        self.hq.serve()
        self.invitation = self.hq("invite")["invitation"]

    def app(self, name, *terms):
        signer = new_signer()
        app, request = join_by_invitation(self.folder(name), signer, self.invitation, name)
        self.keep(app)
        options = "--scope=north", "--team=north", "--new-team", "--even-if-stale", "--yes"
        welcome = self.hq("enroll", request, *options, *terms)["welcome"]
        self.hq.meet(app)
        return app, signer, welcome

    def test_an_app_joins_and_hears_of_a_revocation(self):
        (phone, signer, welcome), (tablet, _, _) = self.app("phone"), self.app("tablet")
        self.hq.meet(phone)
        self.assertTrue(phone.is_allowed(tablet.key(), "north"))
        self.assertEqual(self.hq("check", "phone")["answer"], "trusted")
        self.assertEqual(signer.accept(welcome), phone.credentials(phone.key()))
        self.hq("revoke", "tablet", "--yes")
        self.hq.meet(phone)
        self.assertFalse(phone.is_trusted(tablet.key()))
        self.assertEqual(meet_over_tcp(tablet, self.hq.address).outcome, Outcome.REFUSED)

    def test_the_readme_s_ten_lines(self):
        readme = (Path(__file__).parents[4] / "README.md").read_text()
        code = readme.split("```python\n")[1].split("```")[0]
        self.assertEqual(len(code.splitlines()), 10)
        (phone, _, _), (depot, signer, _) = self.app("phone"), self.app("depot")
        credentials = depot.credentials(depot.key())
        depot.shut_down()

        def run(meet=meet_over_tcp):
            handed_out, shown = [], []
            names = dict(
                Device=Device, MeetsyncError=MeetsyncError, folder=self.folder("depot"), signer=signer,
                credentials=credentials, meet_over_tcp=meet, neighbour=self.hq.address, phone=phone,
                hand_out=handed_out.append, show=shown.append,
            )
            exec(code, names)
            names["depot"].shut_down()
            return handed_out, shown

        self.assertEqual(run(), ([], [Denial.NOT_ON_ROSTER]))
        self.hq("roster", "sign", "north/team-17", "phone", "--even-if-stale", "--yes")
        self.assertEqual(run(), ([b"20 blankets"], []))
        self.assertEqual(run(meet=lambda *_: None), ([], ["meet a trusted device first"]))
        self.hq("revoke", "phone", "--yes")
        self.assertEqual(run(), ([], [Denial.REVOKED]))

    def test_an_app_and_the_program_verify_each_other_s_requests(self):
        phone, _, _ = self.app("phone")
        self.hq.meet(phone)  # Only now that it has caught up is it a witness.
        request = phone.sign_request(self.hq.key(), self.hq("challenge")["challenge"], "north", b"in", carry=True)
        (self.home / "signed").write_text(request.hex())
        self.assertEqual(self.hq("verify", self.folder("signed"), "--team=north")["body"], b"in".hex())

        (self.home / "body").write_bytes(b"out")
        signed = self.hq("sign", self.folder("body"), "--team=north", "--for=phone", "--challenge", phone.challenge())
        accepted = phone.verify_request(bytes.fromhex(signed["request"]), "north", Need.ADMIN)
        self.assertEqual((accepted.signer, accepted.body), (self.hq.key(), b"out"))
        with self.assertRaises(MeetsyncError.Denied):
            phone.check_access(self.hq.key(), "north")

    def test_an_app_that_moves_has_its_old_key_ended(self):
        (phone, old, _), new, invitation = self.app("phone"), new_signer(), Invitation.read(self.invitation)
        request = new.request(invitation, old=old, device=phone)
        phone.shut_down()
        self.hq("enroll", request, "--even-if-stale", "--yes", "--revoke-earlier")
        phone = self.keep(Device.open_invited(self.folder("phone"), new, invitation))
        self.hq.meet(phone)
        self.assertEqual(phone.explain(old.key()).standing, Standing.REVOKED)
        self.assertEqual(self.hq("explain", old.key(), status=1)["standing"], "revoked")

    def test_an_app_and_the_program_tell_each_other_of_earlier_keys(self):
        admin, _, _ = self.app("admin", "--role", "admin")
        for is_by_app in False, True:
            (phone, old, _), new = self.app(f"phone-{is_by_app:d}"), new_signer()
            if is_by_app:
                admin.enroll_request(new.request(Invitation.read(admin.invite()), old=old, device=phone, give_up_key=True), Role.DEVICE, even_if_stale=True)
            else:
                self.hq("enroll", new.request(Invitation.read(self.invitation), old=old, device=phone), "--even-if-stale", "--yes")
            self.hq.meet(admin)
            self.assertEqual(admin.earlier_keys(new.key()), [EarlierKey(key=old.key(), was_admin=False)])
            revoked = self.hq("revoke", new.key(), "--yes")
            self.assertEqual((revoked["earlier_keys"], revoked["not_revoked"]), ([old.key()], []))

    def test_an_app_gives_a_rescued_admin_no_scope_unasked(self):
        admin, _, _ = self.app("admin", "--role", "admin")
        phone, old, _ = self.app("phone")
        request = new_signer().request(Invitation.read(admin.invite()), old=old, device=phone)
        with self.assertRaises(MeetsyncError):
            admin.enroll_request(request, Role.ADMIN, even_if_stale=True)
        admin.enroll_request(request, Role.ADMIN, "north", even_if_stale=True)

    def test_an_app_is_rescued_and_keeps_its_folder(self):
        (phone, old, _), new = self.app("phone"), new_signer()
        self.hq("revoke", "phone", "--yes")
        invitation = Invitation.read(self.invitation)
        request = new.request(invitation, old=old, device=phone)
        phone.shut_down()
        rescue = "enroll", request, "--even-if-stale", "--yes"
        self.assertIn("its thief", self.hq(*rescue, status=2)["error"]["message"])
        self.hq(*rescue, "--even-if-revoked")
        phone = self.keep(Device.open_invited(self.folder("phone"), new, invitation))
        self.hq.meet(phone)
        self.assertTrue(phone.is_allowed(new.key(), "north"))
        self.assertEqual(self.hq("name", "phone")["names"], {"phone": new.key()})

    def test_an_app_takes_a_bundle_and_a_paper(self):
        (phone, _, _), (tablet, _, _) = self.app("phone"), self.app("tablet")
        paper = self.hq("revoke", "phone", "--for-later", "--yes")["paper"]
        self.hq("revoke", "tablet", "--yes")
        bundle = self.hq("export", "--urgent")["bundle"]
        for facts, key in (read_bundle(bundle), tablet.key()), (read_paper(paper), phone.key()):
            phone.add_facts([fact.encoded for fact in facts])
            self.assertEqual(phone.explain(key).standing, Standing.REVOKED)
        with self.assertRaisesRegex(MeetsyncError.InvalidArgument, "not a `meetsync-paper:`"):
            read_bundle(paper)

    def test_texts_for_others_are_refused(self):
        (phone, signer, welcome), invitation = self.app("phone"), Invitation.read(self.invitation)
        petition = phone.petition(phone.plan_revocation(phone.key()))
        for reason, call in (
            ("damaged or cut short", lambda: Invitation.read(self.invitation[:-9])),
            ("meetsync-invitation:", lambda: Invitation.read(welcome)),
            ("for the sponsor", lambda: self.root.read_request(signer.request(invitation))),
            ("does not enroll", lambda: new_signer().accept(welcome)),
            ("another network", lambda: self.root.read_petition(petition)),
            ("a nickname is", lambda: signer.request(invitation, name="self")),
            ("quorum", lambda: phone.invite(Guardians(keys=[phone.key()], quorum=2))),
        ):
            with self.assertRaisesRegex(MeetsyncError.InvalidArgument, reason):
                call()


class FoundedByAnApp(NetworkTest):
    def program(self, name, guardians=None):
        program = Program(self, name)
        joined = program("join", self.root.invite(guardians), "--name", name, "--yes")
        request = self.root.read_request(joined["request"])
        self.assertEqual((request.consent.key, request.name, request.old_key), (program.key(), name, None))
        self.root.enroll(request.consent, Role.DEVICE, even_if_stale=True)
        return program

    def test_the_program_joins_by_meeting_or_by_a_welcome(self):
        laptop, away = self.program("laptop"), self.program("away")
        laptop.serve()
        laptop.meet(self.root)
        self.assertEqual(laptop("check", away.key())["answer"], "trusted")
        self.assertEqual(away("accept", self.root.welcome(away.key()))["standing"], "trusted")

    def test_the_program_takes_a_bundle_and_a_paper_and_is_rescued(self):
        laptop, old, tablet = self.program("laptop"), Program(self, "laptop").key(), self.join().key()
        paper = self.root.paper(self.root.plan_revocation(tablet))
        self.root.revoke(self.root.plan_revocation(old))
        for text, key in (self.root.bundle([old]), old), (paper, tablet):
            laptop("import", text, "--yes")
            self.assertEqual(laptop("explain", key, status=3)["standing"], "revoked")
        laptop("accept", self.root.welcome(old), status=1)
        text = laptop("rescue", self.root.invite(), "--yes")["request"]
        with self.assertRaisesRegex(MeetsyncError.InvalidArgument, "its thief"):
            self.root.read_request(text)
        request = self.root.read_request(text, even_if_revoked=True)
        self.assertEqual((request.old_key, request.consent.key), (old, laptop.key()))

    def test_guardians_of_both_kinds_revoke_together(self):
        laptop, phone = self.program("laptop"), self.join()
        guardians = Guardians(keys=[laptop.key(), phone.key()], quorum=2)
        first, second = (self.program(name, guardians).key() for name in ("first", "second"))
        laptop.serve()
        laptop.meet(self.root)
        laptop.meet(phone)

        petition = laptop("revoke", first, status=1)["petition"]
        answer = phone.answer_petition(phone.read_petition(petition))
        self.assertTrue(laptop("revoke", first, "--cosignature", answer, "--yes")["revoked"])

        petition = phone.petition(phone.plan_revocation(second))
        answer = read_cosignature(laptop("cosign", petition, "--yes")["cosignature"])
        phone.revoke(answer.plan, [answer.cosignature])
        laptop.meet(phone)
        for key in first, second:
            self.assertFalse(phone.is_trusted(key))
            self.assertEqual(laptop("check", key, status=1)["answer"], "untrusted")
