# restarted-mirror-takes-removed-token

**Found by** a tester (a model) who wrote none of the code, on the real programs.

**How it showed.** A founding reader's key was removed, and a mirror refused its token. The mirror, which kept no archive, restarted with the controllers out of reach, and took the token again.
It gave the console: the founding plan's switches and links, and the present controllers.

**Cause.** Until its first version, `Ring.Plan` is the founding plan, and `access` in internal/mirror asked it in three places.

**Fix.** One function admits callers, by the plan of the newest version. With none it refuses all, with `Retry-After`, so clients go on trying.

**Cost.** The console of such a mirror no longer says why it has no version. `/readyz` and the log do.

**Left.** A mirror that was down during the removal, and resumes from its archive behind a cut, cannot know of it. Its answers are tagged stale.

**Tests.** `TestAMirrorWithNoVersionTakesNoKeyOfTheFoundingPlan`, and `lab/cases/leaks/restarted-mirror-takes-removed-token`.
The fix ended the set-up of `TestTheConsoleOfAMirrorWithNoVersion`, which loaded the page from such a mirror and demanded dashes for its counts. It now demands that an open page turns stale and says why, and that a new one gets only the reason. The page's code for a state with no version is deleted.
