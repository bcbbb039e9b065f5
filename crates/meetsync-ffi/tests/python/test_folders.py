"""An app's second folder is given up only on a person's word."""

import shutil

from meetsync import Device, MeetsyncError, Settings, abandon_former_folder
from support import NetworkTest, new_signer


class Folders(NetworkTest):
    def test_a_former_folder_that_is_gone_stops_the_start_until_it_is_abandoned(self):
        first, second = (Settings(never_restored=self.folder(name)) for name in ("first", "second"))
        signer = new_signer()
        app = self.join(signer, settings=first)
        self.meet(app, self.root)
        app.check_replaceable()
        folder, saved = self.folder(signer.key()), app.credentials(app.key())
        app.shut_down()
        shutil.rmtree(self.folder("first"))
        with self.assertRaisesRegex(MeetsyncError.FormerFolder, "abandon_former_folder"):
            Device.open(folder, signer, saved, second)
        abandon_former_folder(folder, second)
        self.assertTrue(self.keep(Device.open(folder, signer, saved, second)).status().caught_up)
