# A national storm of 30 minutes

## The question

Do memory, disk and each minute's p99 stay flat through 30 minutes of the national storm, with a fault or a pair of liars at every burst? And does the record pass the checker?

The longest national runs on the shared 32-core machine lasted 80 s. It cannot spare 18 cores for half an hour, so this takes one virtual machine of 32 cores.
