"""The field guide's story, with nothing but the bindings."""

from meetsync import (
    Device,
    Guardians,
    Invitation,
    LabelWarning,
    MeetsyncError,
    Role,
    Standing,
    printable_label,
    read_bundle,
    read_cosignature,
)
from support import NetworkTest, new_signer

TEAM = "north/team-17"


def keys(*devices):
    return [device.key() for device in devices]


def listed(summaries):
    return [summary.key for summary in summaries]


class AnAdminsDay(NetworkTest):
    def setUp(self):
        super().setUp()
        self.signers = {name: new_signer() for name in ["Cora", "Sam", "Alma", "Ana Pérez", "Ben", "Tablet 3"]}
        self.cora = self.bring_in(self.root, "Cora", Role.ADMIN, "north")
        self.sam = self.bring_in(self.cora, "Sam", Role.ADMIN)
        guardians = Guardians(keys=[self.sam.key(), self.signers["Ana Pérez"].key()], quorum=2)
        self.alma = self.bring_in(self.cora, "Alma", Role.ADMIN, guardians=guardians)
        self.cora.sign_roster(TEAM, keys(self.sam, self.alma), even_if_stale=True)
        self.meet(self.alma, self.cora)
        self.ana, self.ben, self.tablet = (self.bring_in(self.alma, name) for name in ["Ana Pérez", "Ben", "Tablet 3"])
        self.edit(self.alma, add=keys(self.ana, self.ben, self.tablet))
        self.meet(self.sam, self.alma)

    def bring_in(self, sponsor, label, role=Role.DEVICE, scope=TEAM, guardians=None):
        signer, invitation = self.signers.get(label) or new_signer(), Invitation.read(sponsor.invite(guardians))
        request = signer.request(invitation, invitation.guardians())
        sponsor.enroll_request(request, role, scope, even_if_stale=sponsor is self.root, label=label)
        device = self.keep(Device.join(self.folder(signer.key()), signer, signer.accept(sponsor.welcome(signer.key()))))
        self.meet(device, sponsor)
        return device

    def edit(self, admin, add=(), remove=None):
        view = admin.team_view(TEAM)
        admin.edit_roster(TEAM, view.basis, [key for key in [*listed(view.members), *add] if key != remove])

    def test_devices_and_teams_are_listed_and_found(self):
        everyone = self.alma.list_devices()
        self.assertEqual([one.label for one in everyone.devices], [None, "Cora", "Alma", "Sam", "Ana Pérez", "Ben", "Tablet 3"])
        self.assertTrue(everyone.complete)
        pages = [self.alma.list_devices(limit=3)]
        while pages[-1].next:
            pages.append(self.alma.list_devices(start=pages[-1].next, limit=3))
        self.assertEqual([page.devices for page in pages], [everyone.devices[at : at + 3] for at in (0, 3, 6)])
        self.assertEqual(self.alma.list_devices(TEAM).devices, everyone.devices[2:])
        self.assertEqual(listed(self.alma.list_devices(text="perez").devices), keys(self.ana))
        self.assertRaises(MeetsyncError, self.alma.list_devices, start=new_signer().key())
        self.assertRaises(MeetsyncError.InvalidArgument, self.alma.list_devices, "North")

        [team] = self.alma.list_teams("north").teams
        self.assertEqual((team.team, len(team.roster.members), team.in_conflict), (TEAM, 5, False))
        self.assertEqual(self.alma.list_teams("south").teams, [])
        self.assertEqual(self.alma.search("Team-17").teams, [TEAM])
        for text in "tablet", self.tablet.key()[:8], "cracked":
            [found] = self.alma.search(text, {"Cracked screen": self.tablet.key()}).keys
            self.assertEqual((found.caption, found.sponsor), (f'"Tablet 3" in {TEAM}', self.alma.key()))
        self.assertRaises(TypeError, bool, found)

        self.meet(self.ben, self.cora)
        self.assertEqual([(one.team, one.stale) for one in self.ben.coverage().teams], [(TEAM, None)])

        imitation = self.bring_in(self.alma, "Tab1et\u3164 3”")
        twin = self.bring_in(self.alma, "Tab1et 3")
        found = {one.key: one for one in self.alma.search("tablet").keys}
        self.assertEqual(found[twin.key()].label_warning, LabelWarning.LOOK_ALIKE)
        self.assertEqual(printable_label(found[imitation.key()].label), '"Tab1et\\u{3164} 3\\u{201d}"')

    def test_pages_add_up_to_the_list_whoever_has_enrolled_whom(self):
        # "north-a" sorts between "north" and "north/a". Ben is also in a scope on either side of his own.
        cora, sam = self.cora, self.sam

        def enroll(sponsor, signer, scope, role=Role.DEVICE):
            consent = signer.consent(sponsor.network(), sponsor.key())
            sponsor.enroll(consent, role, scope, even_if_stale=True, even_if_known=True)

        enroll(self.root, self.signers["Sam"], "south", Role.ADMIN)
        self.meet(sam, self.root)
        for sponsor, scope in (self.root, "north-a"), (cora, "north/a"), (cora, "north/z"), (sam, "south/a"), (sam, "south/b"):
            for signer in new_signer(), new_signer(), self.signers["Ben"]:
                enroll(sponsor, signer, scope)
        self.meet(sam, cora)
        self.meet(sam, self.root)
        everyone = listed(sam.list_devices().devices)
        self.assertEqual(len(everyone), 17)
        for limit in range(1, 18):
            pages = [sam.list_devices(limit=limit)]
            while pages[-1].next:
                pages.append(sam.list_devices(start=pages[-1].next, limit=limit))
            self.assertCountEqual([key for page in pages for key in listed(page.devices)], everyone)

    def test_a_tablet_is_stolen_and_two_admins_edit_at_once(self):
        alma, stolen = self.alma, self.tablet.key()
        preview = alma.preview_revocation(stolen)
        self.assertEqual((preview.standing, preview.falling.keys, preview.rosters), (Standing.TRUSTED, [], []))
        self.assertEqual(alma.reach(stolen), [])
        revocation = alma.revoke(alma.plan_revocation(stolen))
        self.assertEqual(alma.explain(stolen).revocation.id, revocation.id)
        self.meet(self.sam, alma)
        credentials = alma.credentials(alma.key())
        alma.shut_down()
        alma = self.keep(Device.open(self.folder(alma.key()), self.signers["Alma"], credentials))
        [reach] = alma.reach()
        self.assertEqual((reach.key, listed(reach.reached)), (stolen, keys(self.sam)))
        self.assertCountEqual(reach.yet_to_meet, keys(self.ana, self.ben))

        self.ben.add_facts([fact.encoded for fact in read_bundle(alma.bundle([stolen]))])
        self.assertEqual(self.ben.summaries([stolen])[0].standing, Standing.REVOKED)
        [entry] = self.sam.list_revocations(TEAM).revocations
        self.assertEqual((entry.id, entry.revoked.label, entry.by.label), (revocation.id, "Tablet 3", "Alma"))

        self.meet(alma, self.cora)
        self.edit(alma, remove=stolen)
        self.edit(self.sam, remove=self.ben.key())
        self.assertEqual(self.sam.dropped_from(TEAM, keys(self.ana, self.ben)), keys(self.ben))
        self.meet(self.sam, alma)
        self.assertTrue(alma.list_teams().teams[0].in_conflict)
        view = alma.team_view(TEAM)
        self.assertCountEqual([one.signer for one in view.conflicts[0].documents], keys(alma, self.sam))
        alma.edit_roster(TEAM, view.basis, keys(alma, self.sam, self.ana, self.ben), confirmed=keys(self.ben))
        self.assertEqual(alma.flagged_conflicts().conflicts, [])

    def test_the_admins_tablet_is_stolen_and_her_team_is_rescued(self):
        sam, ana = self.sam, self.ana
        preview = sam.preview_revocation(self.alma.key())
        self.assertCountEqual(preview.falling.keys, keys(ana, self.ben, self.tablet))
        self.assertEqual([(one.before.version, one.after.version) for one in preview.rosters], [(2, 1)])
        plan = sam.plan_revocation(self.alma.key())
        asked = ana.read_petition(sam.petition(plan))
        self.assertIn(ana.key(), ana.preview_revocation(asked.key).falling.keys)
        revocation = sam.revoke(plan, [read_cosignature(ana.answer_petition(asked)).cosignature])
        self.assertCountEqual(sam.cut_off(TEAM), preview.falling.keys)

        ana.add_facts([revocation.encoded])
        fresh, invitation = new_signer(), Invitation.read(sam.invite())
        request = fresh.request(invitation, old=self.signers["Ana Pérez"], device=ana)
        ana.shut_down()
        [old] = sam.summaries([sam.read_request(request).old_key])
        self.meet(sam, self.cora)
        sam.enroll_request(request, old.role, old.scope, label=old.label)
        roster = sam.successor_roster(TEAM, old.key, fresh.key())
        self.assertTrue(roster.was_listed)
        self.assertCountEqual(roster.members, keys(sam, fresh))
        sam.edit_roster(TEAM, roster.basis, roster.members)
        rescued = self.keep(Device.open_invited(self.folder(old.key), fresh, invitation))
        self.meet(rescued, sam)
        self.assertTrue(rescued.is_allowed(fresh.key(), TEAM))
        self.assertCountEqual(sam.cut_off(TEAM), keys(self.ben, self.tablet))
        self.assertCountEqual(sam.reach(self.alma.key())[0].cut_off, keys(self.ben, self.tablet))

        audit = sam.audit()
        self.assertTrue(audit)
        self.assertEqual(audit.verdicts_digest, rescued.audit().verdicts_digest)
