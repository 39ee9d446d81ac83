# The rules of `--tun` drop the bridged frames of devices

**Found by** a model tester. It is open.

**Symptom.** With `net.bridge.bridge-nf-call-iptables=1`, a device that is a bridged guest of a `--tun` machine loses its mesh traffic in both directions. A `--tun` gateway whose LAN interface is a
bridge cannot reach its own devices. `doctor` reports nothing.

**Cause.** `br_netfilter` passes bridged frames through the IPv4 hooks, with the bridge as their interface. The frames between a device and its gateway have mesh addresses, so the chains
take them for clear text on an external interface.

**Options.** None was built. Each would exempt packets from the rules that keep a LAN host away from the node's address, and the present error only loses traffic.

| option | problem |
|---|---|
| Test the packet type | `br_netfilter` sets it to `host` during the IPv4 hooks |
| Exempt frames for another MAC address | The prerouting hook precedes the bridge's decision. Destination NAT can still route such a frame, for example from the node's address to a container's published port |
| Exempt frames from a gateway's MAC address | Any LAN host can use it |

**Test.** `a_device_that_is_a_bridged_guest_of_a_tun_machine_keeps_its_traffic` is expected to fail.
