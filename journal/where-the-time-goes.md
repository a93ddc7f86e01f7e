# Where the time goes at the national size

## The question for separate machines

On 32 cores the national drill with its services fills the machine, so its tail is a wait for a core and hides what the design costs. With 8 cores for each controller,
and the switches on six other machines: how much of each machine's time is computing, sending, disk and waiting, which step holds the slowest reports, and what breaks first when the rate rises?
That takes 13 machines, since a host of 8 cores carries about 20,000 switches.
