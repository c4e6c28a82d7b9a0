//! Questions about a topic that go to a broker of our choice. All of them block.

#![allow(unsafe_code, reason = "the rdkafka crate does not offer these calls")]

use std::ffi::CString;

use rdkafka::error::RDKafkaErrorCode;
use rdkafka::{TopicPartitionList, bindings as c};

use crate::Offset;
use crate::kafka::admin::Client;
use crate::tuning::TUNING;

pub(super) type BrokerId = i32;

/// Leaves the choice to librdkafka.
pub(super) const ANY_BROKER: BrokerId = -1;

/// What one broker believes of a topic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Description {
    /// Half of the random ID that Kafka gives each topic when it is made.
    pub(super) id: u64,
    /// By partition.
    pub(super) leaders: Vec<Option<BrokerId>>,
}

/// The brokers' descriptions in the order of their arrival. One is `None` if there is no such topic.
pub(super) fn describe<'a>(
    client: &'a Client,
    topic: &str,
    brokers: &[BrokerId],
) -> Result<impl Iterator<Item = Answer<Option<Description>>> + use<'a>, RDKafkaErrorCode> {
    let name = CString::new(topic).map_err(|_| RDKafkaErrorCode::InvalidTopic)?;
    let requests = Requests::new(client);
    // SAFETY: The client and the name outlive this block, and each request copies its arguments.
    unsafe {
        let names = c::rd_kafka_TopicCollection_of_topic_names([name.as_ptr()].as_mut_ptr(), 1);
        let names = Owned(names, c::rd_kafka_TopicCollection_destroy);
        for broker in brokers {
            let options = requests.options(*broker)?;
            c::rd_kafka_DescribeTopics(requests.handle(), names.0, options.0, requests.queue.0);
        }
    }
    Ok((0..brokers.len()).map(move |_| read_description(&requests.next_answer()?)))
}

fn read_description(event: &Event) -> Answer<Option<Description>> {
    // SAFETY: Each pointer into the event is checked or documented as not null, each list is read
    // within its length, and the event outlives this block.
    unsafe {
        let (result, mut count) = (c::rd_kafka_event_DescribeTopics_result(event.0), 0);
        if result.is_null() {
            return Err(RDKafkaErrorCode::BadMessage);
        }
        let topics = c::rd_kafka_DescribeTopics_result_topics(result, &raw mut count);
        if count != 1 {
            return Err(RDKafkaErrorCode::BadMessage);
        }
        match c::rd_kafka_error_code(c::rd_kafka_TopicDescription_error(*topics)).into() {
            RDKafkaErrorCode::NoError => {}
            RDKafkaErrorCode::UnknownTopicOrPartition => return Ok(None),
            code => return Err(code),
        }
        let partitions = c::rd_kafka_TopicDescription_partitions(*topics, &raw mut count);
        let mut leaders = vec![None; count];
        for partition in (0..count).map(|index| *partitions.add(index)) {
            let number = c::rd_kafka_TopicPartitionInfo_partition(partition) as usize;
            let leader = c::rd_kafka_TopicPartitionInfo_leader(partition);
            *leaders.get_mut(number).ok_or(RDKafkaErrorCode::BadMessage)? =
                (!leader.is_null()).then(|| c::rd_kafka_Node_id(leader)).filter(|id| *id >= 0);
        }
        let id = c::rd_kafka_TopicDescription_topic_id(*topics);
        Ok(Some(Description { id: c::rd_kafka_Uuid_least_significant_bits(id) as u64, leaders }))
    }
}

/// The beginning or the end of a partition. It fails unless `leader` believes that it leads.
pub(super) fn offset(
    client: &Client,
    (topic, partition): (&str, i32),
    which: rdkafka::Offset,
    leader: BrokerId,
) -> Answer<Offset> {
    let (requests, mut list) = (Requests::new(client), TopicPartitionList::new());
    list.add_partition_offset(topic, partition, which)
        .map_err(|_| RDKafkaErrorCode::InvalidArgument)?;
    let options = requests.options(leader)?;
    // SAFETY: The request copies its arguments. Each pointer into the event is checked or documented
    // as not null, and is used before the event is freed.
    unsafe {
        c::rd_kafka_ListOffsets(requests.handle(), list.ptr(), options.0, requests.queue.0);
        let event = requests.next_answer()?;
        let (result, mut count) = (c::rd_kafka_event_ListOffsets_result(event.0), 0);
        if result.is_null() {
            return Err(RDKafkaErrorCode::BadMessage);
        }
        let found = c::rd_kafka_ListOffsets_result_infos(result, &raw mut count);
        if count != 1 {
            return Err(RDKafkaErrorCode::BadMessage);
        }
        let found = &*c::rd_kafka_ListOffsetsResultInfo_topic_partition(*found);
        check(found.err)?;
        found.offset.try_into().map_err(|_| RDKafkaErrorCode::OffsetNotAvailable)
    }
}

pub(super) type Answer<T> = Result<T, RDKafkaErrorCode>;

type Event = Owned<c::rd_kafka_event_t>;

/// One of librdkafka's objects, with the function that frees it.
struct Owned<T>(*mut T, unsafe extern "C" fn(*mut T));

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        if !self.0.is_null() {
            // SAFETY: The object came from librdkafka with this destructor, and has no other owner.
            unsafe { self.1(self.0) }
        }
    }
}

/// Requests whose answers arrive in one queue. Those that come after its end are dropped.
struct Requests<'a> {
    client: &'a Client,
    queue: Owned<c::rd_kafka_queue_t>,
}

impl<'a> Requests<'a> {
    const TIMEOUT_MILLIS: i32 = TUNING.kafka.request_timeout.as_millis() as i32;

    fn new(client: &'a Client) -> Self {
        // SAFETY: The client outlives the queue.
        let queue = unsafe { c::rd_kafka_queue_new(client.inner().native_ptr()) };
        Self { client, queue: Owned(queue, c::rd_kafka_queue_destroy) }
    }

    fn handle(&self) -> *mut c::rd_kafka_t {
        self.client.inner().native_ptr()
    }

    /// The request ends after the client's `socket.timeout.ms`.
    fn options(&self, broker: BrokerId) -> Answer<Owned<c::rd_kafka_AdminOptions_t>> {
        let (any, mut text) = (c::rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_ANY, [0; 128]);
        // SAFETY: The client is alive, options for any request are never null, and the buffer has the
        // length that is given.
        unsafe {
            let options = c::rd_kafka_AdminOptions_new(self.handle(), any);
            let options = Owned(options, c::rd_kafka_AdminOptions_destroy);
            if broker != ANY_BROKER {
                let (buffer, length) = (text.as_mut_ptr(), text.len());
                check(c::rd_kafka_AdminOptions_set_broker(options.0, broker, buffer, length))?;
            }
            Ok(options)
        }
    }

    fn next_answer(&self) -> Answer<Event> {
        // SAFETY: The queue is alive, and the event is used only if it is not null.
        unsafe {
            let event = c::rd_kafka_queue_poll(self.queue.0, 2 * Self::TIMEOUT_MILLIS);
            let event = Owned(event, c::rd_kafka_event_destroy);
            if event.0.is_null() {
                return Err(RDKafkaErrorCode::OperationTimedOut);
            }
            check(c::rd_kafka_event_error(event.0)).map(|()| event)
        }
    }
}

fn check(code: c::rd_kafka_resp_err_t) -> Answer<()> {
    match code.into() {
        RDKafkaErrorCode::NoError => Ok(()),
        code => Err(code),
    }
}
