"""Sends the same requests to a local cluster with TLS and to PostgreSQL, and compares the answers."""

import datetime
import decimal
import json
import os
import random
import shutil
import socket
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import pandas
import psycopg
import psycopg2
import pytest
import sqlalchemy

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
def cluster_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("cluster")


@pytest.fixture(scope="module")
def cluster_uri(cluster_directory):
    directory = cluster_directory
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
        moment = datetime.datetime(1, 1, 2, tzinfo=datetime.UTC) + datetime.timedelta(
            microseconds=generator.randrange(3 * 10**17)
        )
        values = [
            generator.uniform(-1, 1) * 10.0 ** generator.randint(-20, 15),
            decimal.Decimal(generator.randint(-(10**11), 10**11)).scaleb(-generator.randint(2, 5)),
            decimal.Decimal(generator.randint(-999, 999)).scaleb(generator.randint(-9, 25)),
            "".join(generator.choices("aé😀 ,\"'\\\t\n\r.N", k=generator.randrange(6))),
            moment.date(),
            moment,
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
        "SELECT table_name, column_name, is_nullable, data_type FROM information_schema.columns"
        " WHERE table_schema = 'public' ORDER BY table_name, ordinal_position",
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


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_sqlalchemy_and_pandas(uris, driver):
    def read_frame(uri):
        engine = sqlalchemy.create_engine(uri.replace("postgresql:", f"postgresql+{driver}:"))
        run_psql(uri, f"CREATE TABLE appended ({COLUMNS})")
        try:
            assert sorted(sqlalchemy.inspect(engine).get_table_names()) == ["appended", "copied", "inserted"]
            frame = pandas.read_sql("SELECT k, b, i, f, s, d FROM inserted ORDER BY k", engine)
            frame.to_sql("appended", engine, if_exists="append", index=False)
            table = sqlalchemy.table("appended", sqlalchemy.column("k"), sqlalchemy.column("i"))
            with engine.begin() as connection:
                connection.execute(table.update().where(table.c.k < 10).values(i=table.c.k + 1))
            with engine.connect() as connection:
                connection.execute(table.delete())
                connection.rollback()
            return pandas.read_sql("SELECT * FROM appended ORDER BY k", engine)
        finally:
            engine.dispose()
            run_psql(uri, "DROP TABLE appended")

    pandas.testing.assert_frame_equal(read_frame(uris[0]), read_frame(uris[1]), check_exact=True)


def test_copy_above_one_record(cluster_uri):
    run_psql(cluster_uri, "CREATE TABLE wide (k bigint PRIMARY KEY, s text)")
    with psycopg.connect(cluster_uri) as connection:
        for finish, expected_count in (connection.rollback, 0), (connection.commit, 100_000):
            with connection.cursor().copy("COPY wide FROM STDIN") as copy:
                for key in range(100_000):
                    copy.write_row([key, f"{key:01000}"])
            finish()
            query = "SELECT count(*) FROM wide WHERE length(s) = 1000 AND right(s, 9)::bigint = k"
            assert connection.execute(query).fetchone() == (expected_count,)
    run_psql(cluster_uri, "DROP TABLE wide")


def test_requires_tls(cluster_uri):
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        psycopg.connect(cluster_uri, sslmode="disable")


def test_transfers_while_nodes_are_killed(cluster_uri, cluster_directory):
    """Each transaction moves 1 between two accounts and adds a row to a second table."""
    cluster = f"--data-directory={cluster_directory}/data"
    run_psql(
        cluster_uri,
        "CREATE TABLE accounts (k int PRIMARY KEY, balance bigint) WITH (shard_count = 4);"
        "CREATE TABLE transfers (k text PRIMARY KEY, source int, target int) WITH (shard_count = 4);"
        f"INSERT INTO accounts VALUES {', '.join(f'({key}, 0)' for key in range(8))}",
    )
    status = json.loads(run_program("bin/mergepool", "cluster", "status", cluster, "--json"))
    addresses = ",".join(uri.split("/")[2] for uri in status["postgres_uris"])
    options = cluster_uri.split("?")[1]
    uri = f"postgresql+psycopg:///mergepool?{options}&load_balance_hosts=random&host=" + addresses.replace(
        ",", "&host="
    )
    engine = sqlalchemy.create_engine(uri, poolclass=sqlalchemy.NullPool)
    mismatch_query = """SELECT k FROM accounts a WHERE balance <>
        (SELECT count(*) FROM transfers WHERE target = a.k) - (SELECT count(*) FROM transfers WHERE source = a.k)"""
    committed_keys, refused_keys = set(), set()
    is_running = True

    def run_transfers(seed):
        generator = random.Random(seed)
        while is_running:
            key = str(generator.random())
            source, target = generator.sample(range(8), 2)
            try:
                with engine.begin() as connection:
                    assert connection.exec_driver_sql(mismatch_query).all() == []
                    connection.exec_driver_sql("UPDATE accounts SET balance = balance - 1 WHERE k = %s", (source,))
                    connection.exec_driver_sql("UPDATE accounts SET balance = balance + 1 WHERE k = %s", (target,))
                    connection.exec_driver_sql("INSERT INTO transfers VALUES (%s, %s, %s)", (key, source, target))
                committed_keys.add(key)
            except sqlalchemy.exc.OperationalError as error:
                if error.orig.sqlstate == "40001":
                    refused_keys.add(key)

    def wait_for_commits(clients):
        expected_count = len(committed_keys) + 30
        deadline = time.monotonic() + 120
        while len(committed_keys) < expected_count and not any(client.done() for client in clients):
            assert time.monotonic() < deadline, "No transaction commits"
            time.sleep(0.1)

    with ThreadPoolExecutor() as executor:
        clients = [executor.submit(run_transfers, seed) for seed in range(3)]
        try:
            for process in status["processes"]:
                if process["role"] == "storage_node":
                    wait_for_commits(clients)
                    os.kill(process["pid"], signal.SIGKILL)
                    wait_for_commits(clients)
                    run_program("bin/mergepool", "cluster", "start", cluster)
        finally:
            is_running = False
    for client in clients:
        client.result()

    assert pandas.read_sql(mismatch_query, engine).empty
    stored_keys = set(pandas.read_sql("SELECT k FROM transfers", engine)["k"])
    assert committed_keys <= stored_keys
    assert refused_keys
    assert not refused_keys & stored_keys
