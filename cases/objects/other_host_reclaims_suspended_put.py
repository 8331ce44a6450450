"""A suspended `put` must succeed when it continues, although another host has replaced its array (OB13, OB14).

The suspended process has its own network namespace, as on another host. Its connections are relayed through Unix sockets.
Fault: SIGSTOP of a client for about 6 s. The control does not stop it.
"""

import contextlib
import signal
import socket
import subprocess
import sys
import threading
import time

from support import IS_CONTROL, MIB, assert_true, run_case, run_process


def copy_stream(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(MIB):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def relay_connections(listener, family, address):
    while True:
        client, server = listener.accept()[0], socket.socket(family)
        server.connect(address)
        for arguments in ((client, server), (server, client)):
            threading.Thread(target=copy_stream, args=arguments, daemon=True).start()


def start_relays(ports, is_client_side):
    for port in ports:
        endpoints = [(socket.AF_INET, ("127.0.0.1", int(port))), (socket.AF_UNIX, f"relay-{port}")]
        (family, address), destination = endpoints if is_client_side else reversed(endpoints)
        listener = socket.create_server(address, family=family)
        threading.Thread(target=relay_connections, args=(listener, *destination), daemon=True).start()


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    ports = [pool.load_configuration(index)["listen"].split(":")[1] for index in range(pool.server_count)]
    start_relays(ports, is_client_side=False)
    relay = subprocess.Popen(["unshare", "--net", sys.executable, __file__, *ports], stdout=subprocess.PIPE)
    relay.stdout.readline()
    command = ["nsenter", "--net", "--target", str(relay.pid), "epochstore", "put", "run/data", "-"]
    put = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    put.stdin.write(bytes(200 * MIB))
    time.sleep(2)
    if not IS_CONTROL:
        put.send_signal(signal.SIGSTOP)
    pool.run_command("put", "run/data", __file__)
    put.send_signal(signal.SIGCONT)
    message = put.communicate()[1].decode()
    assert_true(put.returncode == 0, f"the suspended put failed: {message}")
    return "both puts succeeded"


if __name__ == "__main__":
    if sys.argv[1:]:
        run_process("ip", "link", "set", "lo", "up", check=True)
        start_relays(sys.argv[1:], is_client_side=True)
        print("listening", flush=True)
        signal.pause()
    else:
        run_case(check_behaviour)
