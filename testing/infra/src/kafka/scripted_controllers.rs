//! Three controllers for tests, which speak Kafka's protocol but hold no elections.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::end_quorum_epoch_response::{PartitionData, TopicData};
use kafka_protocol::messages::{
    BrokerHeartbeatRequest, BrokerHeartbeatResponse, BrokerId, EndQuorumEpochRequest,
    EndQuorumEpochResponse, ResponseHeader,
};
use kafka_protocol::protocol::{
    Encodable, HeaderVersion, Request, decode_request_header_from_buffer,
};

use super::Peer;

#[derive(Default)]
pub(super) struct Quorum {
    pub(super) active: usize,
    pub(super) term: i32,
    /// Kafka's controllers may go on following one that still answers them.
    pub(super) ignores_resignations: bool,
    /// After this many fences the broker has registered again, so that more are refused.
    pub(super) max_fences: usize,
    /// The controller, the broker and the registration of each fence that took effect.
    pub(super) fences: Vec<(usize, i32, i64)>,
    /// How many requests each controller has had.
    pub(super) requests: [usize; 3],
}

impl Quorum {
    pub(super) fn serve(self) -> ([Peer; 3], Arc<Mutex<Self>>) {
        let quorum = Arc::new(Mutex::new(self));
        let peers = [0, 1, 2].map(|me| {
            let (listener, quorum) = (TcpListener::bind("127.0.0.1:0").unwrap(), quorum.clone());
            let broker_port = listener.local_addr().unwrap().port() - 1;
            thread::spawn(move || {
                for socket in listener.incoming().flatten() {
                    let quorum = quorum.clone();
                    thread::spawn(move || converse(socket, me, &quorum));
                }
            });
            format!("127.0.0.1:{broker_port}").parse().unwrap()
        });
        (peers, quorum)
    }

    fn resign(&mut self, request: &EndQuorumEpochRequest) -> EndQuorumEpochResponse {
        let log = &request.topics[0].partitions[0];
        let is_current = log.leader_id == self.active as i32 && log.leader_epoch == self.term;
        if is_current && !self.ignores_resignations {
            (self.active, self.term) = (log.preferred_successors[0] as usize, self.term + 1);
        }
        let present = PartitionData::default()
            .with_leader_id(BrokerId(self.active as i32))
            .with_leader_epoch(self.term);
        let topic = TopicData::default().with_partitions(vec![present]);
        EndQuorumEpochResponse::default().with_topics(vec![topic])
    }

    fn fence(&mut self, me: usize, request: &BrokerHeartbeatRequest) -> BrokerHeartbeatResponse {
        let mut response = BrokerHeartbeatResponse::default();
        if me != self.active {
            response.error_code = ResponseError::NotController.code();
        } else if self.fences.len() == self.max_fences {
            response.error_code = ResponseError::StaleBrokerEpoch.code();
        } else if request.want_fence {
            self.fences.push((me, request.broker_id.0, request.broker_epoch));
        }
        response
    }
}

fn converse(mut socket: TcpStream, me: usize, quorum: &Mutex<Quorum>) -> io::Result<()> {
    loop {
        let mut length = [0; 4];
        socket.read_exact(&mut length)?;
        let mut request = vec![0; u32::from_be_bytes(length) as usize];
        socket.read_exact(&mut request)?;
        let mut request = Bytes::from(request);
        let header = decode_request_header_from_buffer(&mut request).unwrap();
        let (version, mut quorum) = (header.request_api_version, quorum.lock().unwrap());
        quorum.requests[me] += 1;
        let response = match header.request_api_key {
            EndQuorumEpochRequest::KEY => answer(request, version, |it| quorum.resign(&it)),
            BrokerHeartbeatRequest::KEY => answer(request, version, |it| quorum.fence(me, &it)),
            key => panic!("request {key} is not scripted"),
        };
        socket.write_all(&[&(response.len() as u32).to_be_bytes()[..], &response].concat())?;
    }
}

fn answer<R: Request>(
    mut request: Bytes,
    version: i16,
    respond: impl FnOnce(R) -> R::Response,
) -> Vec<u8> {
    let mut bytes = Vec::new();
    ResponseHeader::default().encode(&mut bytes, R::Response::header_version(version)).unwrap();
    respond(R::decode(&mut request, version).unwrap()).encode(&mut bytes, version).unwrap();
    bytes
}
