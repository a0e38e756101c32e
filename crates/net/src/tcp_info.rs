//! What the kernel knows of a TCP connection's losses and delay.

use crate::coding::StreamSample;
use tokio::net::TcpStream;

/// There is none before Linux 5.4, nor on other systems.
#[cfg(target_os = "linux")]
pub(crate) fn sample(stream: &TcpStream) -> Option<StreamSample> {
    use nix::{getsockopt_impl, libc, sockopt_impl};
    use std::{sync::LazyLock, time::Duration};

    sockopt_impl!(
        /// Linux's `tcp_info` as words, as far as `tcpi_rcv_ooopack`. The C library's own stops short of that.
        TcpInfo,
        GetOnly,
        libc::IPPROTO_TCP,
        libc::TCP_INFO,
        [u32; 57]
    );
    // `nix` panics if the kernel's is shorter.
    static IS_LONG_ENOUGH: LazyLock<bool> = LazyLock::new(|| {
        let system = rustix::system::uname();
        let release = system.release().to_string_lossy();
        let numbers = release.split(['.', '-']);
        numbers
            .map_while(|part| part.parse::<u32>().ok())
            .ge([5, 4])
    });

    let words = IS_LONG_ENOUGH.then(|| nix::sys::socket::getsockopt(stream, TcpInfo).ok())??;
    let [snd_mss, rtt, total_retrans, notsent_bytes, min_rtt] =
        [4, 17, 25, 36, 37].map(|at| words[at]);
    let [data_segs_in, data_segs_out, dsack_dups, rcv_ooopack] =
        [38, 39, 54, 56].map(|at| words[at]);
    Some(StreamSample {
        packets: data_segs_in.wrapping_add(data_segs_out),
        resent: total_retrans.wrapping_sub(dsack_dups),
        after_gaps: rcv_ooopack,
        segment: snd_mss,
        is_behind: notsent_bytes > 0,
        round_trip: Duration::from_micros(rtt.into()),
        least_round_trip: Duration::from_micros(min_rtt.min(rtt).into()),
    })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn sample(_: &TcpStream) -> Option<StreamSample> {
    None
}
