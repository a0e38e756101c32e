//! Strangers cannot grow a validator's memory, or take the room of those that it knows. Every caller here has
//! the same address, so none is told apart by that.

use crate::cluster::{ALL, Cluster, eventually, wallet};
use lantern_net::{Connection, Frame};
use lantern_protocol::{
    Address, Position,
    wire::{MAX_FRAME, MAX_WATCHED, Request, RequestFrame},
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{num::NonZeroU16, time::Duration};
use tokio::{
    io::{AsyncWriteExt as _, copy, copy_bidirectional},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

fn frame(request: Request) -> Frame {
    Frame::new(&RequestFrame { id: 0, request })
}

#[tokio::test]
async fn work_ends_with_its_connection_so_dialling_again_grows_no_memory() {
    let cluster = Cluster::new().await;
    // With this much in the feed, each request below takes far longer to serve than to send.
    for sender in 1..5 {
        cluster.pay(&ALL, &cluster.run(sender, 0..4_000, 1)).await;
    }
    let calm = cluster.peak_memory_mib(0);

    // 500 MB in all.
    let accounts = vec![wallet(0).address(); MAX_WATCHED];
    let requests = vec![
        frame(Request::Payments {
            accounts,
            from: Position::default()
        });
        4
    ];
    for _ in 0..20 {
        let mut connections = Vec::new();
        for _ in 0..50 {
            let mut connection = cluster.connect(0).await.unwrap();
            timeout(
                Duration::from_millis(20),
                connection.writer.write(&requests),
            )
            .await
            .ok();
            connections.push(connection);
        }
        sleep(Duration::from_millis(50)).await;
    }

    cluster.pay(&ALL, &cluster.run(9, 0..1, 1)).await;
    let grown = cluster.peak_memory_mib(0) - calm;
    assert!(grown < 256, "it grew by {grown} MiB");
    let is_released = async || cluster.metric(0, "held_bytes{class=\"stranger\"}").await == 0.0;
    eventually("all room coming back", async || {
        is_released().await.then_some(())
    })
    .await;
}

#[tokio::test]
async fn frames_that_never_finish_lose_their_room_to_a_payment_from_the_same_address() {
    let cluster = Cluster::new().await;
    let mut stalled = Vec::new();
    for _ in 0..3 {
        // Three of these fill one address's share exactly. Each then sends a byte now and again, to seem alive.
        let length = (MAX_FRAME - 4096) as u32;
        let Connection {
            reader, mut writer, ..
        } = cluster.connect(0).await.unwrap();
        writer
            .write(&[Frame::raw(length.to_le_bytes().into())])
            .await
            .unwrap();
        stalled.push(tokio::spawn(async move {
            let _open = reader;
            while writer.write(&[Frame::raw(vec![0])]).await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        }));
    }

    let is_full = async || {
        cluster.metric(0, "held_bytes{class=\"stranger\"}").await == (3 * MAX_FRAME) as f64
    };
    eventually("the share filling", async || is_full().await.then_some(())).await;

    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
    assert!(
        cluster.metric(0, "evicted_connections_total").await > 0.0,
        "it waited for their deadline"
    );
}

#[tokio::test]
async fn a_crowd_cannot_interrupt_a_listed_gateways_handshake() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .unwrap();

    let gateway = wallet(100);
    let listed: Address = gateway.address();
    let cluster = Cluster::with(u64::MAX, |config| {
        config.gateways = vec![listed];
        config.max_strangers = NonZeroU16::new(8).unwrap();
    })
    .await;

    let dialer = cluster.folder.dialer(0, Some(&gateway));
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let call = async {
        let socket = TcpStream::connect(proxy.local_addr().unwrap())
            .await
            .unwrap();
        let mut connection = dialer.shake_hands(socket).await?;
        connection.writer.write(&[frame(Request::Status)]).await?;
        connection.reader.next().await
    };
    tokio::select! {
        answer = call => drop(answer.expect("the gateway gets its link")),
        () = crowd_in_mid_handshake(&cluster, &proxy) => panic!("the validator hung up"),
    }
}

/// Forwards one connection to validator 0. It holds back the validator's first reply until more strangers have
/// come, at each stage of connecting, than that stage has places for.
async fn crowd_in_mid_handshake(cluster: &Cluster, proxy: &TcpListener) {
    const TLS_HANDSHAKE: u8 = 22;
    let endpoint = &cluster.folder.peers.validators[0];
    let (mut near, _) = proxy.accept().await.unwrap();
    let mut far = TcpStream::connect(endpoint).await.unwrap();
    let (mut from_far, mut to_far) = far.split();
    let mut first = [0];
    tokio::select! {
        _ = copy(&mut near, &mut to_far) => return,
        _ = from_far.peek(&mut first) => {}
    }

    let mut sockets = Vec::new();
    for first_bytes in [&[TLS_HANDSHAKE][..], &[]] {
        for _ in 0..1_100 {
            let mut socket = TcpStream::connect(endpoint).await.unwrap();
            socket.write_all(first_bytes).await.unwrap();
            sockets.push(socket);
        }
    }
    let mut connections = Vec::new();
    for _ in 0..10 {
        connections.push(cluster.connect(0).await);
    }

    copy_bidirectional(&mut near, &mut far).await.ok();
}

/// No budget counts the kernel's buffers, and left to itself the kernel lets one grow to `tcp_rmem` for whoever sends much.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_stranger_that_has_sent_much_can_leave_little_in_the_kernel() {
    let cluster = Cluster::new().await;
    let padding = [frame(Request::Padding(vec![0; 1 << 20]))];
    let mut connection = cluster.connect(0).await.unwrap();
    for _ in 0..300 {
        connection.writer.write(&padding).await.unwrap();
    }

    cluster.signal(0, rustix::process::Signal::STOP);
    let wait = Duration::from_millis(500);
    while let Ok(written) = timeout(wait, connection.writer.write(&padding)).await {
        written.unwrap();
    }

    // The columns are the socket's number, its own address, its peer's, its state, and the bytes unsent and unread.
    let port = format!(":{:04X}", cluster.config(0).listen.port());
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let unread = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let (_, unread) = columns[4].split_once(':')?;
        usize::from_str_radix(unread, 16)
            .ok()
            .filter(|_| columns[1].ends_with(&port))
    };
    let most = sockets.lines().filter_map(unread).max().unwrap();

    // The kernel doubles what it is asked for, and may take one segment beyond that.
    assert!(
        (64 << 10..=(1024 + 64) << 10).contains(&most),
        "{most} bytes"
    );
}

/// How far the kernel grows a buffer varies, so the test above can pass by luck. This one asks for the size that was fixed.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_strangers_buffer_in_the_kernel_has_a_fixed_size() {
    use rustix::{
        io::Errno,
        process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
    };
    use tokio::net::TcpSocket;

    let cluster = Cluster::new().await;
    let own = TcpSocket::new_v4().unwrap();
    own.set_recv_buffer_size(512 << 10).unwrap();
    let fixed = own.recv_buffer_size().unwrap();
    let mut stranger = own.connect(cluster.config(0).listen).await.unwrap();
    // This is how a TLS handshake begins.
    stranger.write_all(&[22]).await.unwrap();
    let address = stranger.local_addr().unwrap();

    let validator = pidfd_open(cluster.pid(0), PidfdFlags::empty()).unwrap();
    let borrow = |number| pidfd_getfd(&validator, number, PidfdGetfdFlags::empty());
    if matches!(borrow(2), Err(Errno::PERM | Errno::NOSYS)) {
        return eprintln!("Skipped: this system does not let a test look at its child's sockets.");
    }
    let is_fixed = |number| {
        let socket = std::net::TcpStream::from(borrow(number).ok()?);
        (socket.peer_addr().ok()? == address).then_some(())?;
        (TcpSocket::from_std_stream(socket).recv_buffer_size().ok()? == fixed).then_some(())
    };
    eventually("a fixed buffer", async || (3..1_024).find_map(is_fixed)).await;
}

/// A busy gateway that is not listed does this. To hang up would lose every vote that is on its way there.
#[tokio::test]
async fn a_stranger_that_fills_its_share_and_reads_late_keeps_its_connection() {
    const QUESTIONS: usize = 80_000;
    let cluster = Cluster::new().await;
    let Connection {
        mut reader,
        mut writer,
        ..
    } = cluster.connect(0).await.unwrap();
    tokio::spawn(async move {
        let mut frames = vec![frame(Request::Status); QUESTIONS];
        while writer.write(&frames).await.is_ok() {
            frames = vec![Frame::HEARTBEAT];
            sleep(Duration::from_millis(500)).await;
        }
    });

    // Its share stays full once the sockets' buffers are.
    let mut times_full = 0;
    while times_full < 15 {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.metric(0, "evicted_connections_total").await, 0.0);
        let held = cluster.metric(0, "held_bytes{class=\"stranger\"}").await;
        times_full = if held > f64::from(23 << 20) {
            times_full + 1
        } else {
            0
        };
    }
    for _ in 0..QUESTIONS {
        reader.next().await.unwrap();
    }
}
