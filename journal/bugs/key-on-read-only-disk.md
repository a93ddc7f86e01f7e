# key-on-read-only-disk

**Found by** review (a model), as a regression from the fix for `rival-epoch-from-old-trust`. It was never released.

**How it showed.** `plan sign` of a change of controllers failed if the key was on a read-only disk, or came from a pipe.

**Cause.** It had begun to note the signature in a file beside the key, as `recover sign` does.

**Fix.** Where that cannot be written, the entry goes to `cairn.orders` in the user's configuration folder, and `recover sign` reads both.
Signing without a note would have been simpler, but would leave the most carefully kept keys without the guard.

**Cost.** That file stays with the machine and not the key, and all such keys of one user share it.

**Test.** `TestAKeyBesideWhichNothingCanBeWrittenSignsAndIsRemembered`.
