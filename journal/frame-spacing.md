# The spacing of frames

## The question for 60 machines

Does the spacing that each process derives from its own send costs reach 1.4 Mpps at a p99 of 100 ms, and is the factor between a send's time and a round's cost right?
One machine cannot tell: a send costs 5 µs on loopback, and a packet 60 to 70 µs on those machines, mostly outside our processes.
