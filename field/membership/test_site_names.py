"""`cluster.toml` takes every name for a site that the ledger does."""

from rigs.service import expect, free_port, kedge


def test_a_sites_name_leaves_the_cluster_file_usable(site):
    service = site.service()
    service.operate("policy", "--site", "replica1=New York")
    assert "New York" in service.office.with_suffix(".toml").read_text()
    described = service.office.with_suffix(".toml")
    with described.open("a") as file:
        print(f'\n[[spares]]\nname = "spare1"\nurl = "https://127.0.0.1:{free_port()}"', file=file)
    added = kedge("init", "--config", described, "--dir", service.office, "--add")
    expect(added.ok, "a folder for the new spare", added)
