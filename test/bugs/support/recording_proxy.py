"""Usage: recording_proxy.py SERVER_PORT FILE  Forwards a free loopback port, which it prints, and appends the password messages of clients to FILE."""
import socket
import sys
import threading

listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], flush=True)


def forward_bytes(source, destination, is_from_client):
    try:
        while data := source.recv(65536):
            if is_from_client and data.startswith(b"p"):
                with open(sys.argv[2], "ab") as file:
                    file.write(data[5:-1] + b"\n")
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        pass


while True:
    client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[1])))
    for arguments in (client, server, True), (server, client, False):
        threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()
