"""A node as the TLS client of taky, with certificates as TAK Server's scripts make them."""

import contextlib
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import API_PORT, FIREMESH, find_free_port, wait_until

PASSWORD = "pass:atakatak"
EXTENSIONS = """
[authority]
basicConstraints = critical, CA:TRUE
keyUsage = critical, cRLSign, keyCertSign
[client]
basicConstraints = critical, CA:FALSE
keyUsage = critical, digitalSignature, keyEncipherment
extendedKeyUsage = critical, clientAuth
[server]
extendedKeyUsage = critical, clientAuth, serverAuth
subjectAltName = DNS:takserver
[unnamed_server]
extendedKeyUsage = critical, clientAuth, serverAuth
"""
DEFAULT_SETTINGS = {
    "certificate_file": "client.p12",
    "trust_file": "truststore.p12",
    "server_name": "takserver",
}


@pytest.fixture(scope="module")
def certificates(tmp_path_factory):
    """Returns the directory. An intermediate authority issues all but `foreign`."""
    directory = tmp_path_factory.mktemp("certificates")
    (directory / "extensions.cfg").write_text(EXTENSIONS)

    def run_openssl(arguments):
        command = ["openssl", *arguments.split()]
        subprocess.run(command, cwd=directory, check=True, capture_output=True)

    def issue_certificate(name, issuer, section, day_count=730, common_name=None):
        run_openssl(
            f"req -new -newkey rsa:2048 -keyout {name}.key -passout {PASSWORD} -out {name}.csr"
            f" -subj /O=TAK/CN={common_name or name}"
        )
        signer = f"-CA {issuer}.pem -CAkey {issuer}.key" if issuer else f"-key {name}.key"
        run_openssl(
            f"x509 -req -days {day_count} -in {name}.csr {signer} -passin {PASSWORD}"
            f" -out {name}.pem -extfile extensions.cfg -extensions {section}"
        )
        if issuer:
            with (directory / f"{name}.pem").open("a") as file:
                file.write((directory / f"{issuer}.pem").read_text())
        for suffix, option in (("", "-legacy"), ("-aes", "")):
            run_openssl(
                f"pkcs12 {option} -export -in {name}.pem -inkey {name}.key -name {name}"
                f" -out {name}{suffix}.p12 -passin {PASSWORD} -passout {PASSWORD}"
            )

    issue_certificate("root", None, "authority")
    issue_certificate("other", None, "authority")
    issue_certificate("issuer", "root", "authority")
    issue_certificate("client", "issuer", "client")
    issue_certificate("foreign", "other", "client")
    issue_certificate("expired", "issuer", "client", day_count=-1)
    issue_certificate("server", "issuer", "server")
    issue_certificate("expired-server", "issuer", "server", day_count=-1)
    issue_certificate("unnamed-server", "issuer", "unnamed_server", common_name="takserver")
    issue_certificate("impostor", "issuer", "client", common_name="takserver")
    run_openssl("x509 -in root.pem -addtrust serverAuth -setalias root -out root-trusted.pem")
    run_openssl(
        f"pkcs12 -legacy -export -in issuer.pem -nokeys -out truststore.p12 -passout {PASSWORD}"
    )
    run_openssl(f"rsa -traditional -in client.key -passin {PASSWORD} -out plain.key")
    text = (directory / "client.pem").read_text() + (directory / "plain.key").read_text()
    (directory / "windows.pem").write_text("\ufeff" + text.replace("\n", "\r\n"))
    (directory / "package.zip").write_bytes(b"PK\x03\x04")
    return directory


def start_node(fleet, certificates, port, config="", **settings):
    """Starts the crew, unit 2."""
    settings = DEFAULT_SETTINGS | {"address": f"127.0.0.1:{port}"} | settings
    for key, value in settings.items():
        if value is not None:
            value = str(certificates / value) if key.endswith("_file") else value
            config += f"output.cot.tak_server.{key} = {value!r}\n"
    return fleet.start_node(2, fleet.start_serial_receiver(4.0) + config)


def start_taky(fleet, certificates, port):
    config_file = fleet.directory / "taky.conf"
    config_file.write_text(
        f"[taky]\nbind_ip = 127.0.0.1\nroot_dir = {fleet.directory}\n"
        f"[cot_server]\nport = {port}\n"
        f"[ssl]\nenabled = true\nca = {certificates}/root.pem\ncert = {certificates}/server.pem\n"
        f"key = {certificates}/server.key\nkey_pw = atakatak\ncert_db = {fleet.directory}/db\n"
    )
    fleet.start_process([Path(sys.executable).with_name("taky"), "-c", config_file])
    return fleet.processes[-1]


def get_output(node):
    return next(iter(node.fetch_json("status").get("outputs", [])), {})


def wait_for_problem(node, text):
    with contextlib.suppress(AssertionError):
        wait_until(lambda: text in (get_output(node).get("problem") or ""))
    output = get_output(node)
    assert text in output["problem"] and not output["is_connected"]


def wait_until_connected(node):
    wait_until(lambda: get_output(node).get("is_connected"))
    assert get_output(node)["problem"] is None


def read_event_with(stream, text):
    received, deadline = "", time.monotonic() + 25
    while not (match := re.search(f"<event (?:(?!</event>).)*{text}.*?</event>", received)):
        assert time.monotonic() < deadline, f"no event has {text}"
        received = received.rpartition("</event>")[2] + stream.recv(65536).decode()
    return match[0]


def connect_user(certificates, port):
    context = ssl.create_default_context(cafile=certificates / "root.pem")
    context.load_cert_chain(certificates / "client.pem", certificates / "plain.key")
    connection = socket.create_connection(("127.0.0.1", port), timeout=25)
    return context.wrap_socket(connection, server_hostname="takserver")


def send_event(stream, uid, event_type, detail):
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    stream.sendall(
        f"<event version='2.0' uid='{uid}' type='{event_type}' how='m-g' time='{now}'"
        f" start='{now}' stale='{now}'><point lat='44' lon='-121' hae='0' ce='1' le='1'/>"
        f"<detail>{detail}</detail></event>".encode()
    )


def format_link(device):
    return f"<link uid='{device}' type='a-f-G' relation='p-p'/>" if device else ""


def send_beacon(stream, device):
    detail = f"{format_link(device)}<emergency type='911 Alert'>user of {device}</emergency>"
    send_event(stream, f"{device}-9-1-1", "b-a-o-tbl", detail)


def send_chat(stream, device, text):
    room = "All Chat Rooms"
    detail = (
        f"<__chat id='{room}' chatroom='{room}' senderCallsign='Sam' parent='RootContactGroup'"
        f" groupOwner='false'><chatgrp id='{room}' uid0='{device}' uid1='{room}'/></__chat>"
        f"{format_link(device)}<remarks to='{room}' time='2027-01-01T00:00:00Z'>{text}</remarks>"
    )
    send_event(stream, f"GeoChat.{device}.{room}.1", "b-t-f", detail)


def run_command(node, *arguments):
    command = [FIREMESH, *arguments, "--api", f"http://{node.host}:{API_PORT}"]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


@contextlib.contextmanager
def open_listener():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(25)
        yield listener, listener.getsockname()[1]


def accept_node(listener, certificates, name="server", max_version=ssl.TLSVersion.TLSv1_3):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificates / f"{name}.pem", certificates / f"{name}.key", "atakatak")
    context.load_verify_locations(certificates / "root.pem")
    context.verify_mode, context.maximum_version = ssl.CERT_REQUIRED, max_version
    connection = listener.accept()[0]
    connection.settimeout(25)
    stream = context.wrap_socket(connection, server_side=True, do_handshake_on_connect=False)
    with contextlib.suppress(OSError):
        stream.do_handshake()
        send_event(stream, "takPong", "t-x-c-t-r", "")
    return stream


def test_users_of_taky_get_the_picture_and_only_the_listed_device_signs(fleet, certificates):
    port = find_free_port()
    node = start_node(fleet, certificates, port, device_uids=["own"])
    wait_for_problem(node, "cannot connect: Connection refused")
    server = start_taky(fleet, certificates, port)
    wait_until_connected(node)
    assert f"TAK Server 127.0.0.1:{port}: connected" in run_command(node, "status")

    with connect_user(certificates, port) as user:
        assert "&lt;b&gt;Crew" in read_event_with(user, 'uid="firemesh-2" type="[^"]*" how')
        # A stranger is named first, which would make it the device of a direct client.
        for device in ("stranger", None, "own"):
            send_beacon(user, device)
            send_chat(user, device, f"text of {device}")
        assert "user of own" in read_event_with(user, 'uid="firemesh-emergency-2"')
        send_event(user, "own-9-1-1", "b-a-o-can", "<emergency cancel='true'>Sam</emergency>")
        read_event_with(user, "Your cancellation is NOT confirmed")
    messages = node.fetch_json("messages")
    (emergency,) = messages["emergencies"]
    assert emergency["text"].startswith("911 Alert from user of own")
    assert emergency["cancelled_by"] is None
    assert [message["text"] for message in messages["texts"]] == ["text of own"]

    server.send_signal(signal.SIGKILL)
    fleet.processes.remove(server)
    server.wait()
    wait_for_problem(node, "cannot connect")
    start_taky(fleet, certificates, port)
    wait_until_connected(node)
    with connect_user(certificates, port) as user:
        read_event_with(user, 'uid="firemesh-emergency-2"')


@pytest.mark.parametrize(
    ("settings", "server_name", "max_version"),
    [
        ({}, "unnamed-server", ssl.TLSVersion.TLSv1_2),
        ({"certificate_file": "client-aes.p12", "trust_file": None}, "server", None),
        ({"certificate_file": "windows.pem", "trust_file": "root-trusted.pem"}, "server", None),
        ({"certificate_file": "client.pem", "key_file": "client.key"}, "server", None),
    ],
)
def test_certificate_formats_connect(fleet, certificates, settings, server_name, max_version):
    with open_listener() as (listener, port):
        node = start_node(fleet, certificates, port, **settings)
        max_version = max_version or ssl.TLSVersion.TLSv1_3
        with accept_node(listener, certificates, server_name, max_version) as stream:
            read_event_with(stream, 'type="t-x-c-t"')
            wait_until_connected(node)


@pytest.mark.parametrize(
    ("settings", "server_name", "problem"),
    [
        ({"password": "other"}, None, "client.p12: the password is wrong"),
        ({"trust_password": "other"}, None, "truststore.p12: the password is wrong"),
        (
            {"certificate_file": "client.pem", "key_file": "client.key", "password": "other"},
            None,
            "client.key: the password is wrong",
        ),
        ({"certificate_file": "expired.p12"}, None, "the client certificate expired at"),
        ({"certificate_file": "truststore.p12"}, None, "found no private key"),
        ({"key_file": "server.key"}, None, "no certificate matches the private key"),
        ({"certificate_file": "package.zip"}, None, "unzip it"),
        ({"server_name": None}, "server", 'is for ["takserver"] and not for "127.0.0.1"'),
        ({"server_name": "other"}, "unnamed-server", 'is for ["takserver"] and not for "other"'),
        ({}, "expired-server", "the server certificate expired at"),
        ({}, "impostor", "invalid peer certificate"),
        ({"trust_file": "other.pem"}, "server", "no authority in the trust store"),
        ({"certificate_file": "foreign.p12"}, "server", "refused the client certificate"),
    ],
)
def test_status_names_the_cause(fleet, certificates, settings, server_name, problem):
    with open_listener() as (listener, port), contextlib.ExitStack() as streams:
        node = start_node(fleet, certificates, port, **settings)
        if server_name:
            streams.enter_context(accept_node(listener, certificates, server_name))
        wait_for_problem(node, problem)


def test_renewed_certificate_needs_no_restart(fleet, certificates):
    path = shutil.copy(certificates / "expired.p12", fleet.directory)
    with open_listener() as (listener, port):
        node = start_node(fleet, certificates, port, certificate_file=path)
        wait_for_problem(node, "expired")
        os.replace(shutil.copy(certificates / "client.p12", fleet.directory), path)
        with accept_node(listener, certificates):
            wait_until_connected(node)


def test_stalled_server_is_dropped_and_then_gets_the_cancellation_that_it_missed(
    fleet, certificates
):
    with open_listener() as (listener, port):
        node = start_node(fleet, certificates, port, device_uids=["own"])
        with accept_node(listener, certificates) as stream:
            wait_until(lambda: node.fetch_json("status").get("time"))
            send_beacon(stream, "own")
            read_event_with(stream, 'uid="firemesh-emergency-2"')
            run_command(node, "emergency", "cancel")
            wait_for_problem(node, "the server has stalled")
            assert [unit["condition"] for unit in node.fetch_json("picture")["units"]] == ["live"]
        with accept_node(listener, certificates) as stream:
            assert 'uid="firemesh-emergency-2"' in read_event_with(stream, 'type="b-a-o-can"')


def test_zone_that_ends_between_two_connections_is_deleted(fleet, certificates):
    with open_listener() as (listener, port):
        node = start_node(fleet, certificates, port)
        with accept_node(listener, certificates) as stream:
            wait_until(lambda: node.fetch_json("status").get("time"))
            run_command(node, "zone", "add", "spot_fire", "--point=44,-121", "--expires-in=5s")
            uid = re.search('uid="([^"]*)"', read_event_with(stream, "Spot fire"))[1]
        wait_until(lambda: not node.fetch_json("zones")["features"])
        with accept_node(listener, certificates) as stream:
            read_event_with(stream, f'uid="{uid}-delete"')


def test_server_gets_each_event_in_its_own_record(fleet, certificates):
    """FreeTAKServer and OpenTAKServer lose events that share a TLS record."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificates / "server.pem", certificates / "server.key", "atakatak")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(25)
        start_node(fleet, certificates, listener.getsockname()[1])
        with context.wrap_socket(listener.accept()[0], server_side=True) as stream:
            stream.settimeout(25)
            for _ in range(12):
                record = stream.recv(65536).decode()
                assert record.startswith("<event ") and record.count("</event>") == 1, record
