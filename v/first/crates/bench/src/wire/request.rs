//! Writes calls. By hand, because the keys exist only as numbers and never need escaping.

use super::{FLOOR, PROMOTER, REQUEST, SEAT, SECTION, WALLET, Wire};
use crate::call::{Call, Profile, Span, Ticket};

#[derive(Clone, Copy)]
enum Key {
    Numbered(&'static str, u32),
    Ticket(Ticket),
}

enum Argument {
    Number(i64),
    Key(&'static str, u32),
    Keys(&'static str, Span),
    Profile(Profile),
}

impl Wire {
    /// Appends one line of a batch.
    pub(crate) fn write_line(&self, id: u64, call: Call, out: &mut Vec<u8>) {
        let (entity, key, function) = route(call);
        out.extend_from_slice(b"{\"id\":\"");
        self.write_name(REQUEST, id, out);
        out.extend_from_slice(b"\",\"entity\":\"");
        out.extend_from_slice(entity.as_bytes());
        out.extend_from_slice(b"\",\"key\":\"");
        self.write_key(key, "#", out);
        out.extend_from_slice(b"\",\"function\":\"");
        out.extend_from_slice(function.as_bytes());
        out.extend_from_slice(b"\",\"args\":");
        self.write_arguments(call, out);
        out.extend_from_slice(b"}\n");
    }

    pub(crate) fn request_id(&self, id: u64) -> String {
        format!("{}{id}", self.prefix)
    }

    /// The path of a call that is sent alone.
    pub(crate) fn path(&self, call: Call) -> String {
        let (entity, key, function) = route(call);
        let mut encoded = Vec::new();
        self.write_key(key, "%23", &mut encoded);
        format!("/v1/call/{entity}/{}/{function}", String::from_utf8_lossy(&encoded))
    }

    pub(crate) fn write_arguments(&self, call: Call, out: &mut Vec<u8>) {
        use Argument::{Key, Keys, Number};
        let arguments: &[(&str, Argument)] = match call {
            Call::Deposit { amount, .. } => &[("amount", Number(amount))],
            Call::Transfer { to, amount, .. } | Call::Payout { to, amount, .. } => {
                &[("to", Key(WALLET, to)), ("amount", Number(amount))]
            }
            Call::SetProfile { profile, .. } => &[("profile", Argument::Profile(profile))],
            Call::List { price, promoter, .. } => {
                &[("price", Number(price.into())), ("promoter", Key(PROMOTER, promoter))]
            }
            Call::Purchase { fan, .. }
            | Call::Refund { fan, .. }
            | Call::PurchaseFloor { fan, .. }
            | Call::BestAvailable { fan, .. } => &[("fan", Key(WALLET, fan))],
            Call::OpenFloor { capacity, price, promoter, .. } => &[
                ("capacity", Number(capacity.into())),
                ("price", Number(price.into())),
                ("promoter", Key(PROMOTER, promoter)),
            ],
            Call::OpenSection { seats, .. } => &[("seats", Keys(SEAT, seats))],
            Call::Order { fan, seats } => {
                &[("fan", Key(WALLET, fan)), ("seats", Keys(SEAT, seats))]
            }
            Call::Report { wallets, promoters } => {
                &[("wallets", Keys(WALLET, wallets)), ("promoters", Keys(PROMOTER, promoters))]
            }
            Call::GetProfile { .. }
            | Call::GetWallet { .. }
            | Call::GetPromoter { .. }
            | Call::GetTicket { .. }
            | Call::GetSeat { .. }
            | Call::GetFloor { .. }
            | Call::GetSection { .. } => &[],
        };
        out.push(b'{');
        separated(arguments, out, |(name, argument), out| {
            quoted(out, |out| out.extend_from_slice(name.as_bytes()));
            out.push(b':');
            self.write_argument(argument, out);
        });
        out.push(b'}');
    }

    fn write_argument(&self, argument: &Argument, out: &mut Vec<u8>) {
        match *argument {
            Argument::Number(number) => write_number(number, out),
            Argument::Key(kind, key) => quoted(out, |out| self.write_name(kind, key.into(), out)),
            Argument::Keys(kind, keys) => {
                out.push(b'[');
                separated(keys.iter(), out, |key, out| {
                    self.write_argument(&Argument::Key(kind, key), out);
                });
                out.push(b']');
            }
            Argument::Profile(profile) => quoted(out, |out| profile.write(out)),
        }
    }

    fn write_key(&self, key: Key, hash_sign: &str, out: &mut Vec<u8>) {
        let (entity, kind, number, sale) = match key {
            Key::Numbered(kind, number) => return self.write_name(kind, number.into(), out),
            Key::Ticket(Ticket::Seat { seat, sale }) => ("seat:", SEAT, seat, sale),
            Key::Ticket(Ticket::Floor { floor, sale }) => ("floor:", FLOOR, floor, sale),
        };
        out.extend_from_slice(entity.as_bytes());
        self.write_name(kind, number.into(), out);
        out.extend_from_slice(hash_sign.as_bytes());
        write_number(sale, out);
    }

    fn write_name(&self, kind: &str, number: u64, out: &mut Vec<u8>) {
        out.extend_from_slice(self.prefix.as_bytes());
        out.extend_from_slice(kind.as_bytes());
        write_number(number, out);
    }
}

fn route(call: Call) -> (&'static str, Key, &'static str) {
    use Key::Numbered;
    match call {
        Call::Deposit { wallet, .. } => ("wallet", Numbered(WALLET, wallet), "deposit"),
        Call::Transfer { wallet, .. } => ("wallet", Numbered(WALLET, wallet), "transfer"),
        Call::SetProfile { wallet, .. } => ("wallet", Numbered(WALLET, wallet), "set_profile"),
        Call::GetProfile { wallet } => ("wallet", Numbered(WALLET, wallet), "profile"),
        Call::GetWallet { wallet } => ("wallet", Numbered(WALLET, wallet), "get"),
        Call::Payout { promoter, .. } => ("promoter", Numbered(PROMOTER, promoter), "payout"),
        Call::GetPromoter { promoter } => ("promoter", Numbered(PROMOTER, promoter), "get"),
        Call::GetTicket { ticket } => ("ticket", Key::Ticket(ticket), "get"),
        Call::List { seat, .. } => ("seat", Numbered(SEAT, seat), "list"),
        Call::Purchase { seat, .. } => ("seat", Numbered(SEAT, seat), "purchase"),
        Call::Refund { seat, .. } => ("seat", Numbered(SEAT, seat), "refund"),
        Call::GetSeat { seat } => ("seat", Numbered(SEAT, seat), "get"),
        Call::OpenFloor { floor, .. } => ("floor", Numbered(FLOOR, floor), "open"),
        Call::PurchaseFloor { floor, .. } => ("floor", Numbered(FLOOR, floor), "purchase"),
        Call::GetFloor { floor } => ("floor", Numbered(FLOOR, floor), "get"),
        Call::OpenSection { section, .. } => ("section", Numbered(SECTION, section), "open"),
        Call::BestAvailable { section, .. } => {
            ("section", Numbered(SECTION, section), "best_available")
        }
        Call::GetSection { section } => ("section", Numbered(SECTION, section), "get"),
        Call::Order { fan, .. } => ("order", Numbered(WALLET, fan), "place"),
        Call::Report { wallets, .. } => ("report", Numbered(WALLET, wallets.first), "total"),
    }
}

fn write_number(number: impl itoa::Integer, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

fn quoted(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    out.push(b'"');
    write(out);
    out.push(b'"');
}

fn separated<T>(
    items: impl IntoIterator<Item = T>,
    out: &mut Vec<u8>,
    write: impl Fn(T, &mut Vec<u8>),
) {
    for (nth, item) in items.into_iter().enumerate() {
        if nth > 0 {
            out.push(b',');
        }
        write(item, out);
    }
}
