//! The twelve consistency conditions (clause 3.3.2), on a cluster that gets no other calls.
//!
//! It reads every order, customer and payment, and also the row after each last one, which must not
//! exist. One condition is our own: the stock's counters agree with the orders since the population.

use std::collections::BTreeMap;

use epochwright::client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;

use super::{Population, Request};
use crate::DISTRICTS;
use crate::customer::{Payment, Totals};
use crate::district::Counters;
use crate::order::OrderRow;
use crate::stock::Sales;

const READS_IN_FLIGHT: usize = 2_000;
const DISTRICTS_AT_ONCE: usize = 4;

#[derive(Debug, Default)]
pub struct Audit {
    /// Each names a condition, and a row that breaks it.
    pub violations: Vec<String>,
    /// What has been added since the population.
    pub orders: u64,
    pub payments: u64,
    /// The sum of the history's payments to each district.
    received: BTreeMap<String, i64>,
    /// What the orders since the population took from each stock.
    sales: BTreeMap<String, Sales>,
}

/// All the rows of one district.
struct Rows {
    warehouse: u32,
    key: String,
    counters: Counters,
    /// In ascending order.
    new_orders: Vec<u32>,
    orders: Vec<Option<OrderRow>>,
    customers: Vec<Totals>,
    /// For each customer in turn, one more than they have made.
    payments: Vec<Option<Payment>>,
}

pub async fn check(client: &Client, population: Population) -> anyhow::Result<Audit> {
    let (mut audit, mut takings) = (Audit::default(), BTreeMap::new());
    let warehouses = 1..=population.warehouses;
    let districts = warehouses.clone().flat_map(|at| (1..=DISTRICTS).map(move |it| (at, it)));
    let mut districts = stream::iter(districts)
        .map(|(warehouse, number)| Rows::read(client, population, warehouse, number))
        .buffered(DISTRICTS_AT_ONCE);
    while let Some(rows) = districts.try_next().await? {
        audit.orders(&rows, population);
        audit.customers(&rows, population);
        takings.insert((rows.warehouse, rows.key), rows.counters.year_to_date);
    }

    let totals: Vec<i64> = read(client, "warehouse", warehouses.clone(), "year_to_date").await?;
    for (warehouse, total) in warehouses.zip(totals) {
        let (mut of_districts, mut of_history) = (0, 0);
        for ((_, key), &taken) in takings.iter().filter(|((at, _), _)| *at == warehouse) {
            let received = audit.received.get(key).copied().unwrap_or(0);
            audit.expect("9", key, taken, received);
            (of_districts, of_history) = (of_districts + taken, of_history + received);
        }
        audit.expect("1", warehouse, total, of_districts);
        audit.expect("8", warehouse, total, of_history);
    }
    let ordered = std::mem::take(&mut audit.sales);
    let counted: Vec<Sales> = read(client, "stock", ordered.keys(), "sales").await?;
    for ((key, ordered), counted) in ordered.into_iter().zip(counted) {
        audit.expect("on stock", key, counted, ordered);
    }
    Ok(audit)
}

impl Rows {
    async fn read(
        client: &Client,
        population: Population,
        warehouse: u32,
        number: u32,
    ) -> anyhow::Result<Self> {
        let key = format!("{warehouse}-{number}");
        let counters: Counters = read(client, "district", [&key], "get").await?.remove(0);
        let mut new_orders = Vec::new();
        loop {
            let after = serde_json::json!({"after": new_orders.last().unwrap_or(&0)});
            let page: Vec<u32> = client.call("district", &key, "new_orders", after).await?;
            if page.is_empty() {
                break;
            }
            new_orders.extend(page);
        }
        let keys = |last: u32| (1..=last).map(|number| format!("{key}-{number}"));
        let orders = read(client, "order", keys(counters.next_order), "get").await?;
        let customers: Vec<Totals> =
            read(client, "customer", keys(population.customers), "get").await?;
        let history = keys(population.customers).zip(&customers).flat_map(|(key, customer)| {
            (1..=customer.payments + 1).map(move |number| format!("{key}-{number}"))
        });
        let payments = read(client, "history", history, "get").await?;
        Ok(Self { warehouse, key, counters, new_orders, orders, customers, payments })
    }

    fn orders(&self) -> impl Iterator<Item = (u32, &OrderRow)> {
        (1..).zip(&self.orders).filter_map(|(number, order)| Some((number, order.as_ref()?)))
    }
}

impl Audit {
    fn orders(&mut self, rows: &Rows, population: Population) {
        let (key, Counters { next_order, .. }) = (&rows.key, &rows.counters);
        let numbers = Vec::from_iter(rows.orders().map(|(number, _)| number));
        self.expect(
            "2",
            key,
            (numbers.len() as u32 + 1, numbers.last()),
            (*next_order, next_order.checked_sub(1).as_ref()),
        );
        let latest = next_order.saturating_sub(rows.new_orders.len() as u32)..*next_order;
        self.expect("2 and 3", key, latest.eq(rows.new_orders.iter().copied()), true);

        for (number, order) in rows.orders() {
            let key = format_args!("{key}-{number}");
            self.expect("4 and 6", key, order.lines.len() as u32, order.line_count);
            self.expect(
                "5",
                key,
                order.carrier.is_none(),
                rows.new_orders.binary_search(&number).is_ok(),
            );
            for line in &order.lines {
                self.expect("7", key, line.delivered.is_none(), order.carrier.is_none());
            }
        }
        for (_, order) in rows.orders().filter(|(number, _)| *number > population.customers) {
            self.orders += 1;
            for line in &order.lines {
                let sales =
                    self.sales.entry(format!("{}-{}", line.supplier, line.item)).or_default();
                sales.units += u64::from(line.quantity);
                sales.orders += 1;
                sales.remote_orders += u32::from(line.supplier != rows.warehouse);
            }
        }
    }

    fn customers(&mut self, rows: &Rows, population: Population) {
        let mut charged = BTreeMap::<u32, i64>::new();
        for (_, order) in rows.orders() {
            let delivered = order.lines.iter().filter(|line| line.delivered.is_some());
            *charged.entry(order.customer).or_default() +=
                delivered.map(|it| it.amount).sum::<i64>();
        }
        let mut history = rows.payments.iter();
        for (number, customer) in (1..).zip(&rows.customers) {
            let (mut paid, mut payments) = (0, 0);
            for payment in history.by_ref().take(customer.payments as usize + 1).flatten() {
                *self.received.entry(payment.district.clone()).or_default() += payment.amount;
                (paid, payments) = (paid + payment.amount, payments + 1);
            }
            let charged = charged.get(&number).copied().unwrap_or(0);
            let key = format_args!("{}-{number}", rows.key);
            self.expect(
                "10",
                key,
                (customer.balance, customer.payments),
                (charged - paid, payments),
            );
            self.expect("12", key, customer.balance + customer.paid, charged);
            self.payments += u64::from(payments.saturating_sub(1));
        }
        // As the standard words it, this holds only until the first Delivery.
        let deliveries: u32 = rows.customers.iter().map(|customer| customer.deliveries).sum();
        let delivered = rows.orders().count().saturating_sub(rows.new_orders.len()) as u32;
        self.expect("11", &rows.key, delivered, population.delivered() + deliveries);
    }

    fn expect<T: PartialEq + std::fmt::Debug>(
        &mut self,
        condition: &str,
        key: impl std::fmt::Display,
        found: T,
        expected: T,
    ) {
        if found != expected {
            self.violations
                .push(format!("condition {condition}, at {key}: {found:?}, not {expected:?}"));
        }
    }
}

async fn read<T: DeserializeOwned>(
    client: &Client,
    entity: &'static str,
    keys: impl IntoIterator<Item: ToString>,
    function: &'static str,
) -> anyhow::Result<Vec<T>> {
    let replies = stream::iter(keys).map(|key| async move {
        let request = Request::new(entity, key, function, serde_json::json!({}));
        client.send(request.call()).await?.into_result()
    });
    Ok(replies.buffered(READS_IN_FLIGHT).try_collect().await?)
}
