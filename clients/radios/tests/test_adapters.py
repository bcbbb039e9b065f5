"""Two real daemons that never meet, each with an adapter. Everything stays on loopback. scripts/test-radios runs this."""

import socket
import subprocess
import sys
import unittest
from pathlib import Path

from meshtastic.protobuf.config_pb2 import Config
from meshtastic.protobuf.mesh_pb2 import Data, MeshPacket
from meshtastic.protobuf.portnums_pb2 import PRIVATE_APP, TEXT_MESSAGE_APP
from mock_node import Node
from support import GIVE_UP_SECONDS, ProcessTest, comes_to_hold

ADAPTERS = Path(__file__).parent.parent


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as taken:
        return taken.getsockname()[1]


class Radios(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.admin, self.depot = self.root.sponsor("admin", "--role", "admin"), self.root.sponsor("depot")
        self.stolen, self.also_stolen = self.root.sponsor("stolen").key, self.admin.sponsor("also-stolen").key
        for device in self.admin, self.depot:
            device.meet(self.root)
        self.root.stop()

    def configure(self, device, **settings):
        settings = {"kiss_port": f"127.0.0.1:{free_port()}", "kiss_every": "100ms", "kiss_max_bytes": 247} | settings
        (device.dir / "config.toml").write_text("".join(f"{name} = {value!r}\n" for name, value in settings.items()))

    def command(self, adapter, device, *options):
        return [sys.executable, "-B", ADAPTERS / f"{adapter}_modem.py", "--config", device.dir / "config.toml", *options]

    def attach(self, adapter, device, *options):
        self.configure(device)
        device.adapter_log = Path(f"{device.dir}.log")
        with device.adapter_log.open("w") as log:
            device.adapter = self.keep(subprocess.Popen(self.command(adapter, device, *options), stdout=log, stderr=log))
        device.serve()

    def wait(self, condition):
        self.assertTrue(comes_to_hold(condition), [log.read_text() for log in self.home.glob("*.log")])

    def wait_for_radio(self, device, works):
        self.wait(lambda: any(problem["kind"] == "radio" for problem in device.ok("status")["problems"]) != works)

    def assert_crosses(self, sender, hearer, key):
        sender.ok("revoke", key, "--yes")
        self.wait(lambda: hearer.standing(key) == "revoked")
        self.assertEqual(hearer.api("GET", "/v1/meetings")[1]["meetings"], [])

    def assert_refused(self, command, advice):
        done = subprocess.run(command, capture_output=True, text=True, timeout=GIVE_UP_SECONDS)
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn(advice, done.stderr)


class Meshtastic(Radios):
    def setUp(self):
        super().setUp()
        self.mesh = []

    def node(self, **settings):
        node = Node(self.mesh, **settings).switch_on()
        self.addCleanup(node.switch_off)
        return node

    def test_revocations_cross_both_ways_between_a_node_on_tcp_and_one_on_a_serial_line(self):
        near, far = self.node(), Node(self.mesh).plug_in()
        self.attach("meshtastic", self.root, "--node", near.address, "--channel", "1")
        self.attach("meshtastic", self.admin, "--node", far.address, "--channel", "1")
        self.assert_crosses(self.root, self.admin, self.stolen)
        self.assert_crosses(self.admin, self.root, self.also_stolen)
        self.assertEqual({(one.channel, one.decoded.portnum, one.to) for one in near.sent}, {(1, PRIVATE_APP, 0xFFFFFFFF)})

    def test_a_revocation_that_goes_whole_is_cut_to_fit_a_lora_frame(self):
        near = self.node()
        self.attach("meshtastic", self.root, "--node", near.address)
        self.root.ok("revoke", self.stolen, "--yes")
        self.wait(lambda: len({len(one.decoded.payload) for one in near.sent}) > 1)
        self.assertLessEqual(max(len(one.decoded.payload) for one in near.sent), 231)
        self.assertNotIn("too long", self.root.adapter_log.read_text())

    def test_an_outage_of_the_node_shows_in_the_status_and_its_news_is_sent_afterwards(self):
        near, far = self.node(), self.node()
        for device, node in (self.root, near), (self.depot, far):
            self.attach("meshtastic", device, "--node", node.address)
            self.wait_for_radio(device, works=True)
        self.wait(lambda: "ready" in self.root.adapter_log.read_text())
        near.switch_off()
        self.wait(lambda: "cannot be used" in self.root.adapter_log.read_text())
        self.wait_for_radio(self.root, works=False)
        self.root.ok("revoke", self.stolen, "--yes")
        near.switch_on()
        self.wait(lambda: self.depot.standing(self.stolen) == "revoked")
        self.wait_for_radio(self.root, works=True)

    def test_a_node_that_would_send_nothing_is_no_modem(self):
        self.attach("meshtastic", self.root, "--node", self.node(region=0).address)
        self.attach("meshtastic", self.depot, "--node", self.node().address, "--channel", "5")
        for device, advice in (self.root, "lora.region"), (self.depot, "no channel 5"):
            self.wait(lambda device=device, advice=advice: advice in device.adapter_log.read_text())
            self.wait_for_radio(device, works=False)

    def test_nor_is_one_that_drops_private_packets(self):
        self.attach("meshtastic", self.root, "--node", self.node(rebroadcast_mode=Config.DeviceConfig.CORE_PORTNUMS_ONLY).address)
        self.wait(lambda: "rebroadcast_mode ALL" in self.root.adapter_log.read_text())
        self.wait_for_radio(self.root, works=False)

    def test_a_node_without_air_time_shows_in_the_status_and_still_hears_and_sends_afterwards(self):
        near, far = self.node(), self.node()
        near.has_air_time = False
        self.attach("meshtastic", self.root, "--node", near.address)
        self.attach("meshtastic", self.admin, "--node", far.address)
        self.root.ok("revoke", self.stolen, "--yes")
        self.wait(lambda: "DUTY_CYCLE_LIMIT" in self.root.adapter_log.read_text())
        self.wait_for_radio(self.root, works=False)
        # The admin is silent again by the time that the root's adapter opens its port.
        self.admin.ok("revoke", self.also_stolen, "--yes")
        self.wait(lambda: len(far.sent) > 3)
        far.has_air_time, near.has_air_time = False, True
        self.wait(lambda: self.root.standing(self.also_stolen) == "revoked")
        self.wait(lambda: self.admin.standing(self.stolen) == "revoked")

    def test_other_traffic_on_the_mesh_stops_nothing(self):
        near, far, stranger = self.node(), self.node(), Node(self.mesh)
        self.attach("meshtastic", self.root, "--node", near.address)
        self.attach("meshtastic", self.depot, "--node", far.address)
        self.assert_crosses(self.root, self.depot, self.stolen)
        for port in PRIVATE_APP, TEXT_MESSAGE_APP:
            for payload in b"", b"hello", b"\xc0\xdb" * 100:
                stranger.transmit(MeshPacket(to=0xFFFFFFFF, decoded=Data(portnum=port, payload=payload)))
        self.assert_crosses(self.root, self.depot, self.also_stolen)

    def test_a_slip_in_the_daemons_settings_stops_the_adapter_at_once(self):
        command = self.command("meshtastic", self.root, "--node", self.node().address)
        self.assert_refused(command, "set kiss_port")
        self.configure(self.root, kiss_max_bytes=255)
        self.assert_refused(command, "at most 247")
        self.configure(self.root, kiss_port="0.0.0.0:8001")
        self.assert_refused(command, "loopback")


class Reticulum(Radios):
    def setUp(self):
        super().setUp()
        port = free_port()
        self.server = f"type = TCPServerInterface\nlisten_ip = 127.0.0.1\nlisten_port = {port}"
        self.client = f"type = TCPClientInterface\ntarget_host = 127.0.0.1\ntarget_port = {port}"

    def folder(self, name, interface, sharing="share_instance = no"):
        folder = self.home / name
        folder.mkdir()
        (folder / "config").write_text(f"[reticulum]\n{sharing}\n[interfaces]\n[[only]]\nenabled = yes\n{interface}\n")
        return folder

    def test_revocations_cross_both_ways_once_an_interface_is_up(self):
        self.attach("reticulum", self.admin, "--reticulum", self.folder("far", self.client))
        self.wait(lambda: "no interface" in self.admin.adapter_log.read_text())
        self.wait_for_radio(self.admin, works=False)
        self.admin.ok("revoke", self.also_stolen, "--yes")
        self.attach("reticulum", self.root, "--reticulum", self.folder("near", self.server))
        self.wait(lambda: self.root.standing(self.also_stolen) == "revoked")
        self.assert_crosses(self.root, self.admin, self.stolen)
        self.wait_for_radio(self.admin, works=True)
        self.root.adapter.kill()
        self.wait_for_radio(self.admin, works=False)

    def test_a_revocation_crosses_through_a_shared_instance_also_after_its_restart(self):
        ports = f"shared_instance_port = {free_port()}\ninstance_control_port = {free_port()}"
        shared = self.folder("shared", self.server, f"share_instance = yes\nshared_instance_type = tcp\n{ports}")
        rnsd = self.start_rnsd(shared)
        self.attach("reticulum", self.root, "--reticulum", shared)
        self.attach("reticulum", self.admin, "--reticulum", self.folder("far", self.client))
        self.assert_crosses(self.root, self.admin, self.stolen)
        self.assert_crosses(self.admin, self.root, self.also_stolen)
        rnsd.terminate()
        rnsd.wait()
        self.wait(lambda: "shared instance is gone" in self.root.adapter_log.read_text())
        self.start_rnsd(shared)
        self.assert_crosses(self.root, self.admin, self.depot.key)

    def start_rnsd(self, folder):
        with (self.home / "rnsd.log").open("w") as log:
            rnsd = self.keep(subprocess.Popen([sys.executable, "-u", "-m", "RNS.Utilities.rnsd", "--config", folder], stdout=log))
        self.wait(lambda: "Started rnsd" in (self.home / "rnsd.log").read_text())
        return rnsd

    def test_no_settings_are_made_up(self):
        self.configure(self.root)
        self.assert_refused(self.command("reticulum", self.root, "--reticulum", self.home / "none"), "no file `config`")
        self.assertFalse((self.home / "none").exists())


if __name__ == "__main__":
    unittest.main()
