# moved-folder-named-by-a-missing-file

**Found by** CI, once, on a loaded machine.

**How it showed.** A controller whose folder was moved stopped, as it must. But it said that the blocks kept for mirrors were missing, and not that its folder had been changed from outside.

**Cause.** The kept blocks listed the folder before the watch next looked at it, and the first error is the one that is reported.

**Fix.** A controller that stops for a missing file asks the watch first. The race was not reproduced.

**Test.** `TestAControllerStopsWhenItsFolderIsChangedFromOutside` in internal/controller, which meets the race only by chance.
