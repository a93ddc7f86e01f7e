# token-by-name-blames-mirror

**Found by** a tester (a model) who wrote none of the code, on the real programs.

**How it showed.** `cairnctl token --mirror NAME`, with a name that `hosts` lacked, said that the mirror must be running, and gave the status 421.

**Cause.** `MirrorKey` in internal/net/remote asks by `HEAD`, whose answer has no body, so the mirror's own explanation was lost.

**Fix.** That status has one meaning, and the error now gives it, with the setting.

**Tests.** `TestATokenForAnUnlistedNameSaysWhichSettingLacksIt`, and `lab/cases/answers/token-by-name-blames-mirror`.
