# A repeated `service remove` failed, and left the other services

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 35b81342. **Area:** clients.

**How it showed.** The operators and an application each had a service named `web`. The application removed its own, and later ran `service remove web mail`.
That exited with 1, called `web` a service of the operators, and left `mail`. The manual and the command's help say that a removal is safe to repeat, and that an absent name is no error.

**Cause.** `call.checkRemovals` in `internal/cli/read/put.go` takes any absent name that the operators also use for a slip, in a list of up to eight. No flag overrules it.
It also sends nothing then, so a put of that name that is still on its way is not fenced.

**Fix.** It refuses only a list in which every name is the operators' and none the key's, where nothing would be removed. Otherwise it removes the rest, and warns that the operators' service stays.
A repeated `service remove web` alone therefore still exits with 1. Nothing in the view tells it from an attempt on the operators' service, which must not be told that it succeeded.

**Test.** `cmd/cairn-lab/applications_test.go`, and the case `answers/repeated-remove-fails`.
