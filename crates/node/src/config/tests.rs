use super::*;

const CLUSTER: &str = r#"
banks = ["nordbank", "crédit-sud"]
archive = "the archive"
disk_budget = "200GB"

[[replicas]]
name = "replica1"
url = "https://one.example:7400/"
"#;

fn read<T: Settings>(text: impl AsRef<[u8]>) -> Result<T, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("settings.toml");
    std::fs::write(&path, text).unwrap();
    load(&path).map_err(|error| error.to_string())
}

fn problem(text: impl AsRef<[u8]>) -> String {
    read::<ClusterConfig>(text).unwrap_err()
}

#[test]
fn a_file_saved_on_windows_reads_like_a_clean_one() {
    let config: ClusterConfig = read(format!("\u{feff}{}", CLUSTER.replace('\n', "\r\n"))).unwrap();
    assert_eq!(config.banks, ["nordbank", "crédit-sud"]);
    assert_eq!(config.disk_budget.unwrap().as_u64(), 200_000_000_000);
    assert_eq!(config.replicas[0].url, "https://one.example:7400");
    assert_eq!(
        config.replicas[0].listen().unwrap().to_string(),
        "0.0.0.0:7400"
    );
}

#[test]
fn a_relative_path_starts_at_the_file() {
    let archive = read::<ClusterConfig>(CLUSTER).unwrap().archive.unwrap();
    assert!(Path::new(&archive).starts_with(std::env::temp_dir()));
    assert!(archive.ends_with("/the archive"));

    let bucket = CLUSTER.replace("the archive", "s3://ledger/archive");
    let archive = read::<ClusterConfig>(bucket).unwrap().archive.unwrap();
    assert_eq!(archive, "s3://ledger/archive");
}

#[test]
fn a_misspelt_or_misplaced_setting_is_named() {
    assert!(problem(CLUSTER.replace("disk_budget", "disk_budgit")).contains("`disk_budgit`"));
    assert!(problem(format!("{CLUSTER}snapshot_every = 5")).contains("`snapshot_every`"));

    let operator = format!(
        "identity = 'a'\ncertificate = 'b'\nkey = 'c'\n\
         [[replicas]]\nname = 'one'\nurl = 'https://one:1'\nkey = '{}'\n",
        "ab".repeat(32)
    );
    read::<OperatorConfig>(&operator).unwrap();
    let nameless = read::<OperatorConfig>(operator.replace("'one'", "''"));
    assert!(nameless.unwrap_err().contains("empty name"));
    let stray = read::<OperatorConfig>(operator + "archive = 'x'");
    assert!(stray.unwrap_err().contains("`archive`"));
}

#[test]
fn settings_that_cannot_work_are_named() {
    for (from, to, cause) in [
        ("nordbank", "../nordbank", "bank name \"../nordbank\""),
        ("crédit-sud", "Nordbank", "listed twice"),
        ("banks = ", "banks =\u{a0}", "U+00A0"),
        ("\"200GB\"", "“200GB”", "U+201C"),
        ("https:", "http:", "https://HOST:PORT"),
        ("archive = \"the archive\"", "", "needs an archive"),
        ("banks", "snapshot_every = 0\nbanks", "nonzero"),
    ] {
        let problem = problem(CLUSTER.replace(from, to));
        assert!(problem.contains(cause), "{problem}");
    }
}

#[test]
fn what_is_no_configuration_is_refused_with_the_cause() {
    let utf16 = format!("\u{feff}{CLUSTER}");
    let utf16: Vec<u8> = utf16.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert!(problem(utf16).contains("save it as UTF-8"));
    assert!(problem(vec![b'#'; 3 << 20]).contains("larger than"));
    let nested = problem(format!("banks = {}", "[".repeat(100_000)));
    assert!(
        nested.contains("recurs") && nested.len() < 1000,
        "{}",
        nested.len()
    );
}

#[test]
fn no_new_service_goes_without_keepers() {
    let check = |top: &str, keepers: usize| {
        let table = |n| format!("[[keepers]]\nname = 'k{n}'\nurl = 'https://k{n}.example:7400'\n");
        let text = format!(
            "{top}{CLUSTER}{}",
            String::from_iter((0..keepers).map(table))
        );
        read::<ClusterConfig>(text).unwrap().check_whole()
    };
    check("", 3).unwrap();
    for (top, keepers, cause) in [
        ("", 0, "lists no keeper"),
        ("without_keepers = true", 0, "own_keepers"),
        ("", 2, "at least 3"),
        ("without_keepers = true", 3, "drop that line"),
        ("sites_needed = 2", 3, "drop that setting"),
    ] {
        let problem = check(top, keepers).unwrap_err();
        assert!(problem.contains(cause), "{problem}");
    }
    for host in ["localhost", "127.0.0.2", "[::1]"] {
        let local = read::<ClusterConfig>(CLUSTER.replace("one.example", host));
        local.unwrap().check_whole().unwrap_err();
    }
}
