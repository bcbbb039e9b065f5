"""Python takes any object as true, unless it is told otherwise."""

from meetsync import *
from support import NetworkTest, Person


class Truth(NetworkTest):
    def test_what_says_no_is_false(self):
        phone, tablet = self.join(), self.join()
        self.root.sign_roster("north", [tablet.key()], even_if_stale=True)
        self.meet(phone, self.root)
        self.assertTrue(phone.verdict(tablet.key(), "north"))
        self.assertTrue(phone.check_access(tablet.key(), "north"))
        self.assertTrue(phone.roster_in_force("north"))
        self.assertTrue(phone.explain(tablet.key()).standing)

        self.root.revoke(self.root.plan_revocation(tablet.key()))
        self.assertTrue(phone.hear_datagram(self.root.datagram(tablet.key(), 200)))
        self.assertFalse(phone.verdict(tablet.key()))
        self.assertFalse(phone.explain(tablet.key()).standing)
        self.assertFalse(phone.handover_status(tablet.key()))
        self.assertFalse(phone.hear_datagram(b"noise"))
        self.assertFalse(phone.add_facts([b"noise"])[0])

    def test_what_is_given_when_stale_is_neither(self):
        self.assertRaises(TypeError, bool, self.root.explain(self.root.key()))
        self.assertRaises(TypeError, bool, self.root.status())

    def test_a_string_is_no_list(self):
        with self.assertRaisesRegex(TypeError, "needs a list"):
            self.join(settings=Settings(keep="north"))
        with self.assertRaisesRegex(TypeError, "needs a list"):
            self.root.sign_roster("north", "", even_if_stale=True)
        self.assertEqual(self.join(settings=Settings(keep=["north"])).status().keep, ["north"])

    def test_only_true_is_a_yes(self):
        phone, admin = self.join(), self.join(role=Role.ADMIN)
        self.meet(phone, self.root)
        with self.assertRaises(MeetsyncError.NoConsent):
            phone.consent(Invitation.read(admin.invite()), Person(lambda: "no"))
        with self.assertRaises(TypeError):
            admin.sign_roster("north", [], even_if_stale="false")
