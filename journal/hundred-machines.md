# The new data path on 100 machines

**The question,** written before any machine was borrowed. The new data path halved a replan's median on four nodes over loopback, where a packet carries many requests. Does it hold that gain
where packets are real, and every process has dozens of links? One machine can't say: 100 nodes there are short of cores long before they are short of packets, and the simulator has no stalls.

The smallest cluster that answers it is 100 nodes and 30 planners, of 2 cores each, since below about 36 nodes no process uses relay groups. The release `8f28e373`, this build and
a program that sends only the packets are to take turns, at 2,083 replans a second for each node and then at higher rates. The aim is half of the release's p99, or 1.2 times the floor's if that is higher, and twice its rate.

Two things are to be learnt beside that: whether a power cut under load loses a confirmed write from the new log, and how few cores Larchmont's nodes would need.
