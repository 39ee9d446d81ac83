# 500,000 full agents on real machines

## The question

On one machine of 32 cores, `freight-control-500000.toml` passes, but its nodes have no data plane and share the controllers' cores. It cannot say:

1. Does first contact finish with full agents? With 400,000 of release 0.4.0 it did not, and no run on one machine has reproduced that.
2. What is the p99 of a rule change when each controller has a machine and a network interface of its own?

Full agents need about 55 GB and over 70 cores when idle, and the scenario's probes several times that. The smallest cluster that we expect to carry it has
71 machines of 8 cores: a coordinator, 16 controllers and 54 for nodes.
