# The log's reader, idle connections and abandoned reads

**The problem.** Three controllers whose log pipes were full hung, and the quorum went with them. A health checker that leaked its connections used up a
controller's files. Idle clients locked a mirror for 118 s, and 200 abandoned reads of past versions kept one busy for 3 minutes.

## The log

| Option | Verdict |
|---|---|
| Make standard error non-blocking | Not built. The flag belongs to the open pipe, which other processes share, and it does nothing for a file on a hung disk. |
| A bounded queue, and one goroutine that writes | Built. It holds 4,096 lines. |

Looking for relatives found three more. Go ends a process that writes to a closed standard error, so SIGPIPE is ignored now. The gateway logged through the default
logger, which bypassed the queue. And the last error, at exit, was a plain write: a controller whose disk had failed would have hung there, and never been restarted. It gets a second.

A panic's trace is still written by the runtime, straight to the pipe.

## Listeners

The API already let a newcomer displace the oldest connection of the key that had the most. The mirror made newcomers wait, and the metrics address had no limit.
Now `web.NewServer` takes a limit, so no server can be made without one.

The oldest connection was the wrong one to close on a mirror, where it is a watcher. The rule is now the longest idle, and a busy one only if none is idle. Plain HTTP has no
key, and counting callers by address looked natural. But one host with 256 watchers would then be the largest caller, and lose them to idle strangers. So they all count as one.

## Abandoned reads

Past versions were rebuilt under a mutex, which cannot be given up. It is a semaphore now, the replay looks at the caller's context between frames, and a version that is at hand waits for nobody.
