//! A SeaweedFS server on free loopback ports. `weed` must be on the path.

use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use tempfile::TempDir;
use tokio::net::TcpSocket;

pub const ACCESS_KEY: &str = "test";
pub const SECRET_KEY: &str = "testsecret";

const PARTS: [&str; 4] = ["s3", "master", "volume", "filer"];

pub struct Server {
    /// Each part's HTTP port, then its gRPC port.
    ports: [u16; 8],
    _holders: [TcpSocket; 8],
    process: Child,
    url: String,
    folder: TempDir,
}

/// No other socket is given this port, but the server can listen there.
fn hold_a_port() -> TcpSocket {
    let holder = TcpSocket::new_v4().unwrap();
    holder.bind(([127, 0, 0, 1], 0).into()).unwrap();
    holder.set_reuseaddr(true).unwrap();
    holder
}

impl Server {
    pub fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let flags = PARTS.map(|part| [format!("-{part}.port"), format!("-{part}.port.grpc")]);
        let holders = [(); 8].map(|()| hold_a_port());
        let ports = (holders.each_ref()).map(|holder| holder.local_addr().unwrap().port());
        let started = Command::new("weed")
            .args([
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
            ])
            .args([
                "-s3",
                "-s3.port.iceberg=0",
                "-volume.max=64",
                "-master.volumeSizeLimitMB=64",
            ])
            .args(
                flags
                    .iter()
                    .flatten()
                    .zip(ports)
                    .map(|(flag, port)| format!("{flag}={port}")),
            )
            .envs([
                ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
                ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
            ])
            .args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"])
            .current_dir(folder.path())
            .stdout(Stdio::null())
            .stderr(File::create(folder.path().join("log")).unwrap())
            .spawn();
        Self {
            ports,
            _holders: holders,
            process: started.expect("weed is on the path"),
            url: format!("http://127.0.0.1:{}", ports[0]),
            folder,
        }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn wait_until(&self, ready: impl Fn() -> bool) {
        for _ in 0..120 {
            if ready() {
                return;
            }
            std::thread::sleep(Duration::from_millis(250));
        }
        panic!(
            "SeaweedFS did not start:\n{}",
            fs::read_to_string(self.folder.path().join("log")).unwrap()
        );
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        // No flag moves these out of /tmp.
        for (part, ports) in PARTS.iter().zip(self.ports.chunks(2)) {
            let _ = fs::remove_file(format!("/tmp/seaweedfs-{part}-grpc-{}.sock", ports[1]));
        }
    }
}
