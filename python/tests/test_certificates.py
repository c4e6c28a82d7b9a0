"""What running nodes say of their certificates."""

from pathlib import Path

from cluster import LARKSPUR, clock_moved, run, up


def test_nodes_warn_of_certificates_that_expire_within_a_month(tmp_path: Path) -> None:
    with clock_moved(days=-800):
        assert run("credentials", "--dir", keys := tmp_path / "keys").returncode == 0
    with up(LARKSPUR, tmp_path / "data", "--credentials", str(keys)) as cluster:
        warned = {it.name for it in keys.iterdir() if f"{it} expires on" in cluster.logs()}
    assert warned == {"node.pem", "gateway.pem"}
