"""Prints for what share of its time, in hundredths, the output of `cairnctl watch --json` called the view stale."""
import json, sys, time
began = last = None
stale, total = True, 0
for line in sys.stdin:
    now = time.monotonic()
    total += (now - last) * stale if last else 0
    began, last, stale = began or now, now, json.loads(line).get("stale", False)
now = time.monotonic()
print(round(100 * (total + (now - last) * stale) / (now - began)) if began else 100)
