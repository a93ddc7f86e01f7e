# bypass-stays-on-drained-link

**Found by** the model testers who drew up the list of bugs.

**How it showed.** A link of the only bypass was drained. The service still counted as protected, and a cut sent its packets over that link.

**Cause.** A bypass was only ever replaced by a better one, and `Protected` asked only whether it delivered.

**Fix.** A bypass over a drained link protects nothing, and is removed. See [lawful-bypasses](../lawful-bypasses.md).

**Test.** `TestNoBypassStaysOnADrainedLink` in internal/controller/forwarding, and the case of this name.
