//! Carries TCP connections late, or not at all. Not every kernel has netem, and that needs root.
//!
//! Both kinds of break are silent, as real ones are: nothing is refused, and nothing arrives. Unlike a real
//! link, one here has no slow start and never backs off.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{Semaphore, mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

/// The bytes in flight each way. A link with a round trip of 220 ms then carries 19 MB/s, as a real one did.
const WINDOW: usize = 2 << 20;
/// The most that is read at once.
const PIECE: usize = 64 << 10;

/// The state of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    /// It carries everything.
    #[default]
    Up,
    /// It holds everything back, and delivers it afterwards, as when TCP sends again.
    Stalled,
    /// It carries nothing, and its connections are closed when it comes back.
    Cut,
}

/// The way from one dialer to one server.
pub struct Path {
    /// The server, as `host:port`.
    pub target: String,
    /// The address that a server on this machine sees, if not the usual one.
    pub source: Option<Ipv4Addr>,
    /// How long bytes take, each way.
    pub delay: Duration,
    /// Its state.
    pub condition: watch::Receiver<Condition>,
}

impl Path {
    /// Carries every connection that is made to `listener`, for ever.
    pub async fn serve(self, listener: TcpListener) {
        let path = Arc::new(self);
        loop {
            match listener.accept().await {
                Ok((near, _)) => drop(tokio::spawn(path.clone().carry(near))),
                // The lab may be short of files for a moment. To give up would make a cut last for ever.
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    }

    async fn carry(self: Arc<Self>, mut near: TcpStream) {
        // Both sockets outlive the forwarding, so that neither end hears of a cut.
        let mut far = None;
        let forward = async {
            wait_until(Instant::now() + self.delay).await;
            if !self.until_or_hung_up(|it| it == Condition::Up, &near).await {
                return Ok(());
            }
            let far = far.insert(self.dial().await?);
            near.set_nodelay(true).and(far.set_nodelay(true))?;

            let (from_near, to_near) = near.split();
            let (from_far, to_far) = far.split();
            tokio::join!(self.pump(from_near, to_far), self.pump(from_far, to_near));
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            () = self.until(|condition| condition == Condition::Cut) => {}
            _ = forward => return,
        }
        self.until_or_hung_up(|it| it != Condition::Cut, &near)
            .await;
        drop(near);
        if far.is_some() {
            self.until(|condition| condition != Condition::Cut).await;
        }
    }

    /// Returns false if the dialer hangs up first. It may dial again and again, so its sockets must not be kept.
    async fn until_or_hung_up(&self, wanted: impl Fn(Condition) -> bool, near: &TcpStream) -> bool {
        tokio::select! {
            biased;
            () = self.until(wanted) => true,
            // No data makes a socket ready in this way, but its end does.
            _ = near.ready(Interest::PRIORITY) => false,
        }
    }

    async fn dial(&self) -> io::Result<TcpStream> {
        let local = self
            .target
            .parse::<SocketAddr>()
            .ok()
            .filter(|target| target.is_ipv4() && target.ip().is_loopback());
        let (Some(target), Some(source)) = (local, self.source) else {
            return TcpStream::connect(&self.target).await;
        };
        let socket = TcpSocket::new_v4()?;
        socket.bind((source, 0).into())?;
        socket.connect(target).await
    }

    /// Carries one direction, until its end has been delivered or its receiver has gone.
    async fn pump(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) {
        // The window bounds the queue.
        let window = Semaphore::new(WINDOW);
        let (queue, mut in_flight) = mpsc::unbounded_channel();

        let read = async {
            let mut buffer = Vec::with_capacity(PIECE);
            loop {
                buffer.clear();
                // An empty piece stands for the end, which travels like the rest.
                let length = from.read_buf(&mut buffer).await.unwrap_or(0);
                let room = window
                    .acquire_many(length as u32)
                    .await
                    .expect("the window is never closed");
                _ = queue.send((Instant::now() + self.delay, buffer.clone(), room));
                if length == 0 {
                    std::future::pending::<()>().await;
                }
            }
        };

        let write = async {
            while let Some((arrival, piece, _room)) = in_flight.recv().await {
                wait_until(arrival).await;
                self.until(|condition| condition == Condition::Up).await;
                if piece.is_empty() {
                    return to.shutdown().await;
                }
                to.write_all(&piece).await?;
            }
            Ok(())
        };
        tokio::select! {
            () = read => {}
            _ = write => {}
        }
    }

    async fn until(&self, wanted: impl Fn(Condition) -> bool) {
        // This fails only once the links have been dropped, and every connection then ends.
        _ = self
            .condition
            .clone()
            .wait_for(|condition| wanted(*condition))
            .await;
    }
}

/// A timer would round a time that has just passed up to the next millisecond.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::timeout;

    const DELAY: Duration = Duration::from_millis(30);

    /// The two ends of a relayed connection, and its switch.
    async fn connected() -> (TcpStream, TcpStream, watch::Sender<Condition>) {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(relay.local_addr().unwrap())
            .await
            .unwrap();
        let (switch, condition) = watch::channel(Condition::Up);
        let target = server.local_addr().unwrap().to_string();
        tokio::spawn(
            Path {
                target,
                source: None,
                delay: DELAY,
                condition,
            }
            .serve(relay),
        );
        (near, server.accept().await.unwrap().0, switch)
    }

    #[tokio::test]
    async fn more_than_a_window_arrives_late_and_whole_with_its_end() {
        let (mut near, mut far, _switch) = connected().await;
        let sent: Vec<u8> = (0..3 * WINDOW).map(|index| (index % 251) as u8).collect();
        let began = Instant::now();
        let mut received = Vec::new();
        let send = async { near.write_all(&sent).await.and(near.shutdown().await) };
        tokio::try_join!(send, far.read_to_end(&mut received)).unwrap();
        assert!(received == sent);
        assert!(began.elapsed() >= 3 * DELAY, "each window takes a delay");
    }

    #[tokio::test]
    async fn a_stall_loses_nothing_and_a_cut_closes_the_connection_only_when_it_ends() {
        for (condition, afterwards) in [(Condition::Stalled, 1), (Condition::Cut, 0)] {
            let (mut near, mut far, switch) = connected().await;
            // The relay may still be dialling when the server accepts. A byte shows that it has finished.
            near.write_all(b"x").await.unwrap();
            far.read_exact(&mut [0]).await.unwrap();

            switch.send_replace(condition);
            near.write_all(b"x").await.unwrap();
            assert!(
                timeout(4 * DELAY, far.read(&mut [0])).await.is_err(),
                "{condition:?} is silent"
            );
            switch.send_replace(Condition::Up);
            assert_eq!(far.read(&mut [0]).await.unwrap(), afterwards);
        }
    }
}
