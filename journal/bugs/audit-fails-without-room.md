# `trace` and `audit` failed for want of a hold, if a controller was down

**Found by.** The tester of the fixes to reads and plan changes (a model).

**How it showed.** Two readers of the earlier release had taken all eight holds, as each of their listings leaves one. With one controller stopped, three of five
runs of `trace` failed. With all seven up none did, nor did the released `cairnctl`.

**Cause.** The commands went on without a hold if the error's code said "no room". But that error joins every controller's, and its code is that of the
first to fail, which is often the dead one.

**Fix.** A command reads its version first, and then tries to hold it. It goes on whatever the hold's outcome, so no error has to be told from another.

**Test.** `TestCommandsNeedNoHoldWhileControllersAreDown` in internal/cli/read.

**Cost.** One more proof for each run.
