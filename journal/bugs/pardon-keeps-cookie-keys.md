# pardon-keeps-cookie-keys

**Found by** the security review (a model), by reading.

**How it showed.** A controller that had a new key and its old data folder, as after a pardon, still opened its old cookies.

**Cause.** Nothing tied the cookie keys to the controller's. So for up to two days a copy of the old folder could read its datagrams, and make a cookie in any switch's name.

**Fix.** The file's hash covers the controller's public key. Under another key it counts as damaged, and is replaced.

**Test.** `TestAControllersNewKeyEndsItsOldCookies` in internal/controller/gateway fails on the code before.

**Cost.** None. Switches greet a controller with a new key anyway.
