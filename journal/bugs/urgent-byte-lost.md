# A TCP urgent byte disappeared, and the data behind it stalled

**Found by** a model tester.

**Symptom.** A forward dropped a byte sent with `MSG_OOB`. Half of the connections then delivered nothing until more data came.

**Cause.** The kernel removes that byte without `SO_OOBINLINE`. A read also stops at it, and tokio takes a short read for an empty
socket.

**Fix.** The copy sets that option, and reads until the kernel has no data.

**Tests.** `urgent_byte_stays_in_the_stream_and_delays_nothing` in `applications.rs`, which failed without the fix.

**Cost.** One more system call after each short read. The byte arrives as ordinary data, because smoltcp has no urgent pointer.
