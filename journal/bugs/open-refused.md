# A peer's OPEN was refused for what did not matter

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** No session came up with extended parameters, or with capability 75 as a bare string.

**Cause.** The library decoded every capability, and knew only short lengths.

**Fix.** `plainOpen` walks both forms, and hands the library only the two capabilities that are needed.

**Test.** `TestAnOpenMayHaveLongParametersAndStrangeCapabilities` in `internal/mirror/bgpls`, and `lab/cases/routers/open-refused`.
