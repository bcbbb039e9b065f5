"""An app that starts again goes on where it was."""

import threading

from known_issues import known_issue
from meetsync import Device, Event, MeetsyncError, Role, Signer
from support import GIVE_UP_SECONDS, Events, NetworkTest, OpenSslKey, new_signer


class Restarts(NetworkTest):
    def test_a_subscriptions_cursor_skips_no_event(self):
        app, keys, may_go_on = self.join(), [new_signer() for _ in range(3)], threading.Event()
        self.addCleanup(may_go_on.set)
        for signer in keys:
            self.enroll(signer)
        self.meet(app, self.root)
        keys = [signer.key() for signer in keys]
        for key in keys:
            self.root.revoke(self.root.plan_revocation(key))

        class Slow(Events):
            def on_event(self, event):
                super().on_event(event)
                if event.is_KEY_REVOKED():
                    may_go_on.wait()

        slow = Slow(app)
        self.meet(app, self.root)
        slow.next(Event.KEY_REVOKED)
        resumed = Events(app, slow.subscription.cursor())
        self.assertCountEqual([resumed.next(Event.KEY_REVOKED).key for _ in keys], keys)
        may_go_on.set()
        self.eventually(lambda: slow.subscription.cursor() == app.status().cursor)

    @known_issue(4267, "the folder is still in use")
    def test_the_folder_is_free_after_a_shut_down_beside_another_call(self):
        is_signing, may_sign = threading.Event(), threading.Event()

        class Waiting(OpenSslKey):
            def sign(self, message):
                if threading.current_thread() is call:
                    is_signing.set()
                    may_sign.wait(30)
                return super().sign(message)

        call = threading.Thread(target=lambda: app.invite())
        signer = Signer.from_key_store(Waiting(self.folder("key.pem")))
        app = self.join(signer, Role.ADMIN)
        saved = app.credentials(app.key())
        call.start()
        self.assertTrue(is_signing.wait(GIVE_UP_SECONDS))
        app.shut_down()
        try:
            self.keep(Device.open(self.folder(signer.key()), signer, saved))
        except MeetsyncError.InUse:
            self.fail("the folder is still in use")
        finally:
            may_sign.set()
            call.join()
