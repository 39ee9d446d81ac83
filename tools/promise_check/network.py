"""A private network: one namespace for each machine, joined by a bridge in this program's own."""

import ctypes
import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .fleet import NODES, PROXY_NODES

CLONE_NEWNET, CLONE_NEWUSER = 0x40000000, 0x10000000
CONTROLLER_HOSTS = ("192.0.2.1", "192.0.2.2", "192.0.2.3")
NAT_HOST = "192.0.2.50"
GATEWAY_INDEX = 99
_LIBC = ctypes.CDLL(None, use_errno=True)


def _check_status(status: int) -> None:
    if status != 0:
        number = ctypes.get_errno()
        raise OSError(number, f"cannot use a network namespace: {os.strerror(number)}")


def _open_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def run_nft(ruleset: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=ruleset, text=True, check=True)


def enter_private_network() -> None:
    """Leaves the machine's network for good. The process must have only one thread."""
    user_id, group_id = os.geteuid(), os.getegid()
    _check_status(_LIBC.unshare(CLONE_NEWNET | (CLONE_NEWUSER if user_id else 0)))
    if user_id:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
    _run_ip(
        "link set lo up",
        # Without a fixed MAC address, the bridge changes its own when a port leaves.
        "link add bridge0 address 02:00:00:00:00:01 up type bridge",
        *(f"address add {host}/24 dev bridge0" for host in CONTROLLER_HOSTS),
    )


def set_controller_silent(host: str, is_silent: bool) -> None:
    """Drops whatever `host` sends, also the resets that would announce the end of its process."""
    table = f"table ip silence_{CONTROLLER_HOSTS.index(host)}"
    chain = f"chain output {{ type filter hook output priority filter; ip saddr {host} drop; }}"
    run_nft(f"{table} {{ {chain}; }}" if is_silent else f"delete {table}")


def get_machine_host(index: int) -> str:
    return f"192.0.2.{100 + index}"


def get_node_host(node: str) -> str:
    return get_machine_host(NODES.index(node))


class Machine:
    """A namespace without a name, which ends with the last process that uses it."""

    def __init__(self, index: int) -> None:
        self.host = get_machine_host(index)
        self.mac_address = f"02:00:00:00:01:{index:02x}"
        self._port = f"port{index}"
        self._router = _open_namespace()
        _check_status(_LIBC.unshare(CLONE_NEWNET))
        self._namespace = _open_namespace()
        _check_status(_LIBC.setns(self._router, CLONE_NEWNET))
        path = f"/proc/{os.getpid()}/fd/{self._namespace}"
        _run_ip(f"link add {self._port} up master bridge0 type veth peer name eth0 netns {path}")
        with self.enter():
            _run_ip(
                "link set lo up",
                f"link set eth0 address {self.mac_address} up",
                f"address add {self.host}/24 dev eth0",
            )
            if index != GATEWAY_INDEX:
                _run_ip(f"route add default via {get_machine_host(GATEWAY_INDEX)}")

    @contextmanager
    def enter(self) -> Iterator[None]:
        """Sockets and processes that the block creates are on this machine. It must not await."""
        _check_status(_LIBC.setns(self._namespace, CLONE_NEWNET))
        try:
            yield
        finally:
            _check_status(_LIBC.setns(self._router, CLONE_NEWNET))

    def create_socket(self, kind: socket.SocketKind) -> socket.socket:
        with self.enter():
            return socket.socket(socket.AF_INET, kind | socket.SOCK_NONBLOCK)

    def set_partitioned(self, is_partitioned: bool) -> None:
        _run_ip(f"link set {self._port} {'nomaster' if is_partitioned else 'master bridge0'}")

    def set_controllers_blocked(self, is_blocked: bool) -> None:
        """Also blocks TCP to the proxies, whose tunnels keep working."""
        verb = "add" if is_blocked else "delete"
        proxy_hosts = map(get_node_host, PROXY_NODES)
        with self.enter():
            _run_ip(*(f"route {verb} blackhole {host}" for host in CONTROLLER_HOSTS))
            _run_ip(*(f"rule {verb} pref 1 to {it} ipproto tcp blackhole" for it in proxy_hosts))

    def redirect_inbound_tcp(self, port: int) -> None:
        """Sends every connection from another machine to `port`."""
        ruleset = f"""table ip middlebox {{
            chain prerouting {{
                type nat hook prerouting priority dstnat
                iifname eth0 ip protocol tcp redirect to :{port}
            }}
        }}"""
        with self.enter():
            run_nft(ruleset)

    def block_direct_paths(self, has_udp: bool) -> None:
        """Drops all UDP or, if `has_udp`, lets it reach only the controllers, through a NAT."""
        hosts, verdict = ", ".join(CONTROLLER_HOSTS), "accept" if has_udp else "drop"
        ruleset = f"""table ip uplink {{
            chain input {{
                type filter hook input priority filter
                ip protocol udp ip saddr {{ {hosts} }} {verdict}
                iifname eth0 ip protocol udp drop
            }}
            chain postrouting {{
                type nat hook postrouting priority srcnat
                ip protocol udp ip daddr {{ {hosts} }} snat to {NAT_HOST}
            }}
            chain egress {{
                type filter hook postrouting priority srcnat + 1
                ip protocol udp ip daddr {{ {hosts} }} {verdict}
                oifname eth0 ip protocol udp drop
            }}
        }}"""
        _run_ip(f"neighbour add {NAT_HOST} lladdr {self.mac_address} dev bridge0")
        with self.enter():
            run_nft(ruleset)
