# Removing the package left an interface with another name

A model tester found that `prerm` ran `remove-tun` only for `ceview0`, so another name's routes and firewall rules stayed until a
reboot. It now also removes each TUN interface that the service's user owns.

Test: `prerm_removes_only_the_interfaces_of_the_service`, which runs the script on real interfaces and records its `ceview`
commands. The fix has no cost.
