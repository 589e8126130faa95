"""Sends the same requests to a local cluster with TLS and to PostgreSQL, and compares the answers."""

import datetime
import decimal
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile

import psycopg
import psycopg2
import pytest

COLUMNS = "k bigint PRIMARY KEY, b boolean, i integer NOT NULL, f float8, n numeric(12, 2), w numeric(38, 9), s text, d date, t timestamptz"


def run_program(*arguments, **options):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@pytest.fixture(scope="module")
def reference_uri():
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory() as directory:
        if user:
            shutil.chown(directory, user)
        run_program("initdb", "-D", directory, "-U", "acme", "-A", "trust", "-E", "UTF8", "--no-locale", user=user)
        options = f"-h 127.0.0.1 -p {port} -k {directory} -c timezone=UTC"
        run_program("pg_ctl", "start", "-D", directory, "-l", f"{directory}/log", "-o", options, user=user)
        yield f"postgresql://acme@127.0.0.1:{port}/postgres"
        run_program("pg_ctl", "stop", "-D", directory, user=user)


@pytest.fixture(scope="module")
def cluster_uri(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    subject = ("-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1")
    run_program("openssl", "req", "-x509", "-nodes", "-keyout", key, "-out", certificate, *subject)
    cluster = f"--data-directory={directory}/data"
    tls = (f"--tls-certificate={certificate}", f"--tls-key={key}", f"--tls-ca={certificate}")
    try:
        run_program("bin/mergepool", "cluster", "start", cluster, "--memory-mib=storage_node=2048", *tls)
        token = run_program("bin/mergepool", "tenant", "create", "acme", cluster).strip()
        uri = json.loads(run_program("bin/mergepool", "cluster", "status", cluster, "--json"))["postgres_uris"][0]
        yield f"{uri}?user=acme&password={token}&sslmode=verify-full&sslrootcert={certificate}"
    finally:
        run_program("bin/mergepool", "cluster", "stop", cluster)


def create_rows(row_count):
    generator = random.Random(1)
    for key in range(row_count):
        time = datetime.datetime(1, 1, 2, tzinfo=datetime.UTC) + datetime.timedelta(
            microseconds=generator.randrange(3 * 10**17)
        )
        values = [
            generator.uniform(-1, 1) * 10.0 ** generator.randint(-20, 15),
            decimal.Decimal(generator.randint(-(10**11), 10**11)).scaleb(-generator.randint(2, 5)),
            decimal.Decimal(generator.randint(-999, 999)).scaleb(generator.randint(-9, 25)),
            "".join(generator.choices("aé😀 ,\"'\\\t\n\r.N", k=generator.randrange(6))),
            time.date(),
            time,
        ]
        yield [
            key,
            key % 2 == 0,
            generator.randrange(-(2**31), 2**31),
            *(value if generator.random() < 0.9 else None for value in values),
        ]


@pytest.fixture(scope="module")
def uris(cluster_uri, reference_uri):
    for uri in cluster_uri, reference_uri:
        run_psql(uri, f"CREATE TABLE inserted ({COLUMNS}); CREATE TABLE copied ({COLUMNS})")
        with psycopg.connect(uri) as connection, connection.cursor() as cursor:
            cursor.executemany(f"INSERT INTO inserted VALUES ({', '.join(['%b'] * 9)})", create_rows(2000))
            with cursor.copy("COPY copied FROM STDIN") as copy:
                for row in create_rows(2000):
                    copy.write_row(row)
    return cluster_uri, reference_uri


def run_psql(uri, script):
    return run_program("psql", "-X", "-v", "ON_ERROR_STOP=1", uri, input=script)


@pytest.mark.parametrize(
    "script",
    [
        "SELECT * FROM inserted ORDER BY k",
        "COPY (SELECT * FROM copied ORDER BY k) TO STDOUT",
        "\\copy (SELECT * FROM copied ORDER BY k) TO pstdout CSV HEADER",
        "SELECT b, count(*) AS c, sum(n) AS n, max(t) AS t FROM copied GROUP BY b ORDER BY b",
        "BEGIN; DELETE FROM copied WHERE k < 5; ROLLBACK; SELECT count(*) AS c FROM copied",
        "SELECT s FROM copied WHERE k = $2 OR k = $1 ORDER BY k \\bind 1 2 \\g",
    ],
)
def test_psql(uris, script):
    actual, expected = (run_psql(uri, script).splitlines() for uri in uris)
    assert actual == expected


@pytest.mark.parametrize("is_binary", [False, True])
def test_psycopg(uris, is_binary):
    def read_rows(uri):
        with psycopg.connect(uri) as connection:
            query = "SELECT * FROM copied WHERE k %% 10 = %s ORDER BY k"
            return [connection.execute(query, [digit], binary=is_binary).fetchall() for digit in range(10)]

    assert read_rows(uris[0]) == read_rows(uris[1])


def test_psycopg2(uris):
    def read_rows(uri):
        with psycopg2.connect(uri) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT *, %s FROM inserted WHERE d > %s ORDER BY k", ["a\\n'\\", datetime.date(2000, 1, 1)])
            return cursor.fetchall()

    assert read_rows(uris[0]) == read_rows(uris[1])


def test_requires_tls(cluster_uri):
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        psycopg.connect(cluster_uri, sslmode="disable")
