# A node's busiest thread, and its CPU for each row

## One thread carried all requests of a client

In a sale on two nodes at 300,000 rows/s each, one of a node's four network threads used 0.60 to 0.71 cores, and the other three 0.13 to 0.29
together. The Java client had one connection to each node, and a node decodes small ingests and runs lookups on the connection's thread.

The client now sends concurrent small ingests over three further connections.
