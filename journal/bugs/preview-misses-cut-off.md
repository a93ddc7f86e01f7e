# The preview missed a switch that was cut off

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** In a network of two parts, a switch in the smaller lost its only link, and the complete list of those cut off was empty.

**Cause.** The preview looked only at the largest part. The drain's guard had its own code, which looked at all.

**Fix.** Both use one `cutOff`, over every part. Where a part falls into single switches it names them all, as none has a better claim to be the rest.

**Test.** `TestThePreviewNamesWhatIsCutOffInEveryPart`, in internal/cli/operate.

**Cost.** Nothing.
