# The upgrade stage passed without testing anything

**Found by.** A reader of the tests (a model), from the script.

**How it showed.** In a clone without eb3a524, `.ci/run upgrade` printed a line and exited with 0. It never started from 8d4d74e, the release that users have.

**Cause.** The stage named one release, and took its absence for a reason to skip.

**Fix.** It loops over both releases, and fails if the history lacks one.

**Test.** The stage itself. From both releases it passes against the present code, with the earlier release's agents reporting through the restart and the faults that follow.
In a clone of depth 1 it exits with 1. I had expected the day's changes of protocol to break something, and none did.

**Cost.** The stage takes twice as long: 170 s on a busy machine. A shallow clone cannot pass CI.

**Not covered.** No test of this stage runs an earlier mirror. Its archives are opened as stored test data.
