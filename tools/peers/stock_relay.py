"""Sends each request on standard input as one unary Check through grpcio, and writes its response to standard output.

Every message is preceded by its size in four big-endian bytes. The first four are the gateway's address, the CA
certificate, the admin token and the boot ID. An empty response reports a failed call, whose error
goes to standard error.
"""

import itertools
import struct
import sys

import grpc  # type: ignore[import, unused-ignore]  # grpcio has no type annotations.

TIMEOUT_SECONDS = 2


def read_message() -> bytes | None:
    """Returns None at the end of the input."""
    header = sys.stdin.buffer.read(4)
    return sys.stdin.buffer.read(struct.unpack(">I", header)[0]) if header else None


def write_message(message: bytes) -> None:
    sys.stdout.buffer.write(struct.pack(">I", len(message)) + message)
    sys.stdout.buffer.flush()


def main() -> None:
    messages = iter(read_message, None)
    address, ca_certificate, admin_token, boot_id = (message.decode() for message in itertools.islice(messages, 4))
    channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(ca_certificate.encode()))
    check = channel.unary_unary("/tessaly.v1.CheckService/Check")
    metadata = [("authorization", "Bearer " + admin_token), ("tessaly-boot-id", boot_id)]
    for request in messages:
        try:
            write_message(check(request, timeout=TIMEOUT_SECONDS, metadata=metadata))
        except grpc.RpcError as error:
            print("grpcio:", error.code(), error.details(), file=sys.stderr)
            write_message(b"")


main()
