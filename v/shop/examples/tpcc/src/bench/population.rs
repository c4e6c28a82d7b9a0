//! The initial database (clause 4.3.3). Entities make up their own random text, so the calls are short.

use epochwright::client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use serde_json::json;

use super::Request;
use crate::DISTRICTS;
use crate::customer::FIRST_PAYMENT;
use crate::district::Counters;
use crate::random::{Random, last_name};

/// The C of NURand for last names. The terminals' differs from it as clause 2.1.6.1 demands.
const NAME_SHIFT: u32 = 157;
/// How many rows are being written at a time.
const ROWS_IN_FLIGHT: u32 = 20_000;

/// The size of the database. The defaults are the standard's.
#[derive(Clone, Copy, clap::Args)]
pub struct Population {
    #[arg(long, global = true, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub warehouses: u32,
    #[arg(long, global = true, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub items: u32,
    /// The customers in each district, which also begins with as many orders
    #[arg(long, global = true, default_value_t = 3_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub customers: u32,
}

impl Population {
    /// The orders of each district that begin as delivered.
    pub(super) fn delivered(self) -> u32 {
        self.customers * 7 / 10
    }

    pub(super) fn last_names(self) -> u32 {
        self.customers.min(1_000)
    }

    /// The calls that make the items and the stock.
    pub fn stock(self) -> impl Iterator<Item = Request> {
        let arguments = json!({"warehouses": self.warehouses});
        (1..=self.items).map(move |item| Request::new("item", item, "populate", &arguments))
    }

    /// The calls that make everything else.
    pub fn sales(self) -> impl Iterator<Item = Request> {
        (1..=self.warehouses).flat_map(move |warehouse| {
            let paid = FIRST_PAYMENT * i64::from(self.customers * DISTRICTS);
            let own =
                Request::new("warehouse", warehouse, "populate", json!({"year_to_date": paid}));
            let districts =
                (1..=DISTRICTS).flat_map(move |number| self.district(warehouse, number));
            std::iter::once(own).chain(districts)
        })
    }

    fn district(self, warehouse: u32, number: u32) -> impl Iterator<Item = Request> {
        let key = format!("{warehouse}-{number}");
        let counters = Counters {
            year_to_date: FIRST_PAYMENT * i64::from(self.customers),
            next_order: self.customers + 1,
        };
        let own = Request::new("district", &key, "populate", json!({"counters": counters}));
        let mut random = Random::new((warehouse * DISTRICTS + number).into());
        let mut orders = Vec::from_iter(1..=self.customers);
        orders.shuffle(&mut random.0);
        let (mut customers, mut purchases) = (vec![own], Vec::new());
        for (customer, order) in (1..).zip(orders) {
            let name = match customer <= self.last_names() {
                true => last_name(customer - 1),
                false => last_name(random.skewed(255, NAME_SHIFT, 0..=999)),
            };
            let input = json!({"number": customer, "last_name": name, "last_order": order});
            customers.push(Request::new(
                "customer",
                format!("{key}-{customer}"),
                "populate",
                input,
            ));
            let (items, is_new) = (self.items, order > self.delivered());
            let input = json!({"customer": customer, "warehouse": warehouse, "items": items, "is_new": is_new});
            purchases.push(Request::new("order", format!("{key}-{order}"), "populate", input));
        }
        customers.into_iter().chain(purchases)
    }
}

/// Fills an empty cluster.
pub async fn populate(client: &Client, population: Population) -> anyhow::Result<()> {
    let used: i64 = client.call("warehouse", "1", "year_to_date", json!({})).await?;
    anyhow::ensure!(used == 0, "this cluster has been populated already");
    send_all(client, population.stock(), ROWS_IN_FLIGHT / (population.warehouses + 1)).await?;
    send_all(client, population.sales(), ROWS_IN_FLIGHT / 2).await
}

async fn send_all(
    client: &Client,
    requests: impl Iterator<Item = Request>,
    in_flight: u32,
) -> anyhow::Result<()> {
    let sent = stream::iter(requests).map(|request| {
        let client = client.clone();
        tokio::spawn(async move { client.send(request.call()).await?.into_result::<()>() })
    });
    let replies = sent.buffer_unordered(in_flight.max(1) as usize).err_into();
    replies.try_for_each(|reply| async { Ok(reply?) }).await
}
