# inherited-path-not-mended

**Found by** the tester of the new labels (a model), on real bridges. It came with [labels that name their firewall](../naming-the-waypoint.md), and was never released.

**How it showed.** The fourth release had laid a path under a policy, and its last switch had a full table. After the upgrade a link of the path was cut. The release mends that with a local detour, and delivered 20 packets of 20.
The new controllers delivered none, 15 s later too.

**Cause.** Every detour had to name the firewall, and such labels cannot join a path that names none. So the whole path was laid again, which needs both of its ends.

**Fix.** A repair of such a path uses labels of the fourth release's form, and the review that renames it stays as it was. Those spare rules are lawful only while the path is seen to arrive.
I did not use the new plain form: a path with no policy bears that, and its spare rules must go at once when a policy comes.

**Cost.** About ten lines that serve only the rules which an upgrade finds. A path that must change its firewall still needs both ends.

**Test.** `TestAnInheritedPathUnderAPolicyIsMendedWithoutItsEnds` in internal/controller/forwarding.

**Tried since** by the tester of labels (a model): on real bridges the path was mended with its last switch full, and with its firewall full. Two upgrades with two switches out of reach, under random cuts, left no other path broken.
