//! Partitions between real network stacks. Each server has a network namespace, and nftables drops packets in it.
//!
//! Each test runs itself again under `unshare`, so that its bridge exists only in a private network namespace. That
//! needs root or unprivileged user namespaces, and `ip`, `nsenter` and `nft`.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use epochstore_client::Pool;
use tempfile::TempDir;

use crate::common::{BINARY, SCRATCH_DIRECTORY};
use crate::harness::{
    TIMEOUT, Victim, build_command, choose_victim, list_non_voters, start_recording, verify_final_state,
    wait_for_down_servers, wait_for_status,
};

const SERVER_COUNT: usize = 10;
/// The host index of the test process and the clients.
const CLIENT_HOST: usize = SERVER_COUNT;
const NAMESPACE_VARIABLE: &str = "EPOCHSTORE_TEST_HAS_NAMESPACE";

struct Network {
    servers: Vec<Child>,
    directory: TempDir,
}

fn get_address(host: usize) -> String {
    format!("10.0.0.{}", host + 1)
}

fn list_other_hosts(hosts: &[usize]) -> Vec<usize> {
    (0..=CLIENT_HOST).filter(|host| !hosts.contains(host)).collect()
}

#[track_caller]
fn run_command(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
}

impl Network {
    /// Returns `None` in the outer process, once the test has passed in the inner one.
    fn start() -> Option<Self> {
        if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--net"]).arg(std::env::current_exe().unwrap());
            command.args(["--ignored", "--nocapture", "--exact", std::thread::current().name().unwrap()]);
            assert!(command.env(NAMESPACE_VARIABLE, "1").status().unwrap().success());
            return None;
        }
        let mut network = Self { servers: Vec::new(), directory: tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap() };
        network.run_on_host(CLIENT_HOST, "ip link add bridge0 up type bridge");
        network.run_on_host(CLIENT_HOST, &format!("ip address add {}/24 dev bridge0", get_address(CLIENT_HOST)));
        let addresses = Vec::from_iter((0..SERVER_COUNT).map(get_address)).join(" ");
        run_command(build_command(&format!("pool create --output . {addresses}")).current_dir(&network.directory));
        (0..SERVER_COUNT).for_each(|host| network.start_server(host));
        run_command(build_command("pool format --groups 20 --pool pool.toml").current_dir(&network.directory));
        Some(network)
    }

    fn start_server(&mut self, host: usize) {
        let line = format!("server --config server-{host}.toml --directory data-{host} --listen 0.0.0.0:7400");
        let mut command = Command::new("unshare");
        command.args(["--net", BINARY]).args(line.split(' ')).current_dir(&self.directory);
        command.args(["--advertise", &format!("{}:7400", get_address(host)), "--metrics-listen", "0.0.0.0:0"]);
        let log = File::create(self.directory.path().join(format!("log-{host}"))).unwrap();
        let pid = self.servers.push_mut(command.stderr(log).spawn().unwrap()).id();
        let read_namespace = |process: &str| std::fs::read_link(format!("/proc/{process}/ns/net")).unwrap();
        let deadline = Instant::now() + TIMEOUT;
        while read_namespace(&pid.to_string()) == read_namespace("self") {
            assert!(Instant::now() < deadline, "server {host} got no network namespace");
            std::thread::sleep(Duration::from_millis(1));
        }
        let add_link = format!("ip link add port{host} up master bridge0 type veth peer name eth0 netns {pid}");
        self.run_on_host(CLIENT_HOST, &add_link);
        self.run_on_host(host, &format!("ip address add {}/24 dev eth0", get_address(host)));
        self.run_on_host(host, "ip link set lo up");
        self.run_on_host(host, "ip link set eth0 up");
    }

    #[track_caller]
    fn run_on_host(&self, host: usize, line: &str) {
        let pid = self.servers.get(host).map_or(std::process::id(), Child::id);
        run_command(Command::new("nsenter").args(["--net", "--target", &pid.to_string()]).args(line.split(' ')));
    }

    /// Silently drops what `senders` send to `receivers`.
    fn drop_packets(&self, senders: &[usize], receivers: &[usize]) {
        let addresses = Vec::from_iter(senders.iter().copied().map(get_address)).join(",");
        let chain = format!("chain input {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}");
        for &receiver in receivers {
            self.run_on_host(receiver, &format!("nft table ip partition {{ {chain}; }}"));
        }
    }

    fn heal_partitions(&self) {
        (0..=CLIENT_HOST).for_each(|host| self.run_on_host(host, "nft flush ruleset"));
    }

    fn get_pool_path(&self) -> PathBuf {
        self.directory.path().join("pool.toml")
    }

    /// Under a checked load, lets `partition` drop packets, and heals the network once one of `suspects` is down.
    async fn check_partition(&self, description: &str, suspects: &[usize], partition: impl FnOnce()) {
        let pool = Pool::connect(self.get_pool_path()).await.unwrap();
        let mut recording = start_recording(&self.get_pool_path(), 2).await;
        partition();
        wait_for_status(&pool, |status| status.servers_down > 0).await;
        recording.wait_for_progress().await.unwrap();
        let status = pool.get_status().await.unwrap();
        assert!(status.down_servers.iter().all(|server| suspects.contains(&(server.0 as usize))), "{status:?}");
        self.heal_partitions();
        wait_for_down_servers(&pool, &[]).await;
        recording.wait_for_progress().await.unwrap();
        let report = verify_final_state(&self.get_pool_path(), recording.finish().await.unwrap()).await;
        println!("{description}: longest call {:.2} s", report.latency_seconds_max);
    }

    /// Checks a partition of each kind of victim from all other hosts, in the given directions.
    async fn check_isolation(&self, is_input_dropped: bool, is_output_dropped: bool) {
        let pool = Pool::connect(self.get_pool_path()).await.unwrap();
        for victim in [Victim::NonVoter, Victim::ServiceLeader] {
            let hosts = [choose_victim(&pool, victim).await];
            let description =
                format!("{victim:?} with is_input_dropped={is_input_dropped} is_output_dropped={is_output_dropped}");
            self.check_partition(&description, &hosts, || {
                if is_input_dropped {
                    self.drop_packets(&list_other_hosts(&hosts), &hosts);
                }
                if is_output_dropped {
                    self.drop_packets(&hosts, &list_other_hosts(&hosts));
                }
            })
            .await;
        }
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.servers.iter_mut().for_each(|server| drop(server.kill().and_then(|()| server.wait())));
        self.directory.disable_cleanup(std::thread::panicking());
    }
}

#[tokio::test]
#[ignore = "needs network namespaces and nftables"]
async fn isolated_server_is_excluded_and_returns() {
    let Some(network) = Network::start() else { return };
    network.check_isolation(true, true).await;
}

#[tokio::test]
#[ignore = "needs network namespaces and nftables"]
async fn server_that_only_sends_or_only_receives_is_excluded_and_returns() {
    let Some(network) = Network::start() else { return };
    network.check_isolation(true, false).await;
    network.check_isolation(false, true).await;
}

#[tokio::test]
#[ignore = "needs network namespaces and nftables"]
async fn minority_that_only_the_clients_reach_serves_no_stale_data() {
    let Some(network) = Network::start() else { return };
    let pool = Pool::connect(network.get_pool_path()).await.unwrap();
    let minority = [choose_victim(&pool, Victim::ServiceLeader).await, choose_victim(&pool, Victim::NonVoter).await];
    let majority = list_other_hosts(&[minority[0], minority[1], CLIENT_HOST]);
    let partition = || {
        network.drop_packets(&majority, &minority);
        network.drop_packets(&minority, &majority);
    };
    network.check_partition("a minority with the pool service's leader", &minority, partition).await;
}

#[tokio::test]
#[ignore = "needs network namespaces and nftables"]
async fn one_end_of_a_single_broken_link_is_excluded() {
    let Some(network) = Network::start() else { return };
    let pool = Pool::connect(network.get_pool_path()).await.unwrap();
    let ends = &list_non_voters(&pool).await[..2];
    network.check_partition("one link", ends, || network.drop_packets(&ends[..1], &ends[1..])).await;
}

#[tokio::test]
#[ignore = "needs network namespaces and nftables"]
async fn servers_that_lose_30_percent_of_their_packets_are_not_marked_down() {
    let Some(network) = Network::start() else { return };
    let pool = Pool::connect(network.get_pool_path()).await.unwrap();
    let mut recording = start_recording(&network.get_pool_path(), 2).await;
    for host in [choose_victim(&pool, Victim::ServiceLeader).await, choose_victim(&pool, Victim::NonVoter).await] {
        // Each packet is dropped by its receiver, because the kernel tells a sender of a local drop.
        let rules =
            ["saddr", "daddr"].map(|field| format!("ip {field} {} numgen random mod 10 < 3 drop;", get_address(host)));
        let chain = format!("chain input {{ type filter hook input priority 0; {} }}", rules.join(" "));
        (0..=CLIENT_HOST)
            .for_each(|receiver| network.run_on_host(receiver, &format!("nft table ip loss {{ {chain}; }}")));
    }
    tokio::time::sleep(Duration::from_secs(8)).await;
    network.heal_partitions();
    recording.wait_for_progress().await.unwrap();
    verify_final_state(&network.get_pool_path(), recording.finish().await.unwrap()).await;
    for host in 0..SERVER_COUNT {
        let log = std::fs::read_to_string(network.directory.path().join(format!("log-{host}"))).unwrap();
        assert_eq!(log.lines().find(|line| line.contains("marking a server down")), None);
    }
}
