//! Asks for the random ID that Kafka gives each topic when it is made.

#![allow(unsafe_code, reason = "the rdkafka crate does not offer this call")]

use std::ffi::CString;
use std::ptr;

use rdkafka::bindings as c;
use rdkafka::error::RDKafkaErrorCode;

use crate::kafka::admin::Client;
use crate::tuning::TUNING;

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

/// Half of the ID, or `None` if there is no such topic. This call blocks.
pub(super) fn ask(client: &Client, topic: &str) -> Result<Option<u64>, RDKafkaErrorCode> {
    let name = CString::new(topic).map_err(|_| RDKafkaErrorCode::InvalidTopic)?;
    let (handle, millis) = (client.inner().native_ptr(), TUNING.kafka.request_timeout.as_millis());
    // SAFETY: The client and the name outlive this block, and the request copies its arguments. Each
    // pointer into the event is checked or documented as not null, and is used before it is freed.
    unsafe {
        let queue = Owned(c::rd_kafka_queue_new(handle), c::rd_kafka_queue_destroy);
        let names = c::rd_kafka_TopicCollection_of_topic_names([name.as_ptr()].as_mut_ptr(), 1);
        let names = Owned(names, c::rd_kafka_TopicCollection_destroy);
        // Without options, the request ends after the client's `socket.timeout.ms`.
        c::rd_kafka_DescribeTopics(handle, names.0, ptr::null(), queue.0);
        let event = c::rd_kafka_queue_poll(queue.0, 2 * millis as i32);
        let event = Owned(event, c::rd_kafka_event_destroy);
        if event.0.is_null() {
            return Err(RDKafkaErrorCode::OperationTimedOut);
        }
        match c::rd_kafka_event_error(event.0).into() {
            RDKafkaErrorCode::NoError => {}
            code => return Err(code),
        }
        let (result, mut count) = (c::rd_kafka_event_DescribeTopics_result(event.0), 0);
        if result.is_null() {
            return Err(RDKafkaErrorCode::BadMessage);
        }
        let topics = c::rd_kafka_DescribeTopics_result_topics(result, &raw mut count);
        if count != 1 {
            return Err(RDKafkaErrorCode::BadMessage);
        }
        match c::rd_kafka_error_code(c::rd_kafka_TopicDescription_error(*topics)).into() {
            RDKafkaErrorCode::NoError => {
                let id = c::rd_kafka_TopicDescription_topic_id(*topics);
                Ok(Some(c::rd_kafka_Uuid_least_significant_bits(id) as u64))
            }
            RDKafkaErrorCode::UnknownTopicOrPartition => Ok(None),
            code => Err(code),
        }
    }
}
