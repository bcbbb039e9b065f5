"""A look at the fleet makes up no damage."""

import unittest

from support import ProcessTest


class FleetAfterRepair(ProcessTest):
    def test_facts_whose_enrollment_a_repair_has_lost_are_left_out_until_it_is_back(self):
        root = self.founder()
        office = root.sponsor("office")
        alma = root.sponsor("alma", "--role", "admin", "--scope", "north")
        root.serve()
        for device in (alma, office):
            device.meet(root)
        alma.sponsor("tablet", "--scope", "north/water")
        for device in (alma, office):
            device.meet(root)

        # Its signature is in no other record.
        enrollment = root.ok("explain", alma.key)["chains"][0]["links"][-1]["enrollment"]
        signature = bytes.fromhex(root.api("GET", f"/v1/facts/{enrollment}")[1]["bytes"])[-64:]
        (log,) = office.dir.glob("store/facts-*")
        self.assertEqual(log.read_bytes().count(signature), 1)
        log.write_bytes(log.read_bytes().replace(signature, bytes(64)))
        office.run("audit")
        self.assertEqual(office.ok("audit")["pending_facts"], 1)

        def teams():
            return [team["team"] for region in office.ok("fleet")["regions"] for team in region["teams"]]

        self.assertEqual(teams(), [])
        office.meet(root)
        self.assertEqual(teams(), ["north/water"])


if __name__ == "__main__":
    unittest.main()
