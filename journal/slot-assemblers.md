# Taking a busy stream's rows off its leader

## Question

With assemblers, does one tenant on 48 machines take 1.92M rows/s within the p99 limits, and through the loss of its leader? At which rate does it
break, and why? Loopback hides the links that limited [0.4.0](time-at-full-size.md), and 48 nodes do not fit on one machine. Smallest cluster: that
entry's, with a second machine for the pool.
