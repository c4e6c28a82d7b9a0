//! Larkspur, one call at a time, written from its specification. It shares no code with the
//! application or the runtime.

use hashbrown::HashMap;

use super::table::Table;
use crate::call::{Answer, Call, Code, Profile, Span, Ticket};

const MAX_AMOUNT: i64 = 1_000_000_000_000;
const MAX_PROFILE_BYTES: u32 = 256 * 1024;

#[derive(Default)]
pub(super) struct Model {
    wallets: Table<Wallet>,
    promoters: Table<Promoter>,
    seats: Table<Seat>,
    floors: Table<Floor>,
    sections: Table<Section>,
    /// The fan of every ticket but a seat's newest, which the seat holds. An entry is read only if
    /// its sale has been counted, so one left by an aborted call does no harm.
    ticket_holders: HashMap<Ticket, u32>,
}

#[derive(Clone, Copy, Default)]
struct Wallet {
    balance: i64,
    profile: Profile,
}

#[derive(Clone, Copy, Default)]
struct Promoter {
    balance: i64,
    sales: i64,
}

/// Listed if it has a price.
#[derive(Clone, Copy, Default)]
struct Seat {
    price: u32,
    promoter: u32,
    sales: u32,
    last_buyer: u32,
    sold: bool,
}

/// Open if it has a price.
#[derive(Clone, Copy, Default)]
struct Floor {
    price: u32,
    promoter: u32,
    capacity: u32,
    sold: u32,
}

#[derive(Clone, Copy, Default)]
struct Section {
    seats: Option<Span>,
    next: u32,
}

impl Model {
    pub(super) fn apply(&mut self, call: Call) -> Answer {
        let outcome = self.run(call);
        let commit = outcome.is_ok();
        self.wallets.finish(commit);
        self.promoters.finish(commit);
        self.seats.finish(commit);
        self.floors.finish(commit);
        self.sections.finish(commit);
        outcome.unwrap_or_else(Answer::Aborted)
    }

    /// The money in all wallets and with all promoters.
    pub(super) fn money(&self) -> i128 {
        let wallets = self.wallets.rows().map(|wallet| wallet.balance);
        wallets.chain(self.promoters.rows().map(|promoter| promoter.balance)).map(i128::from).sum()
    }

    /// The sales that promoters were paid for and have not refunded.
    pub(super) fn sales(&self) -> i64 {
        self.promoters.rows().map(|promoter| promoter.sales).sum()
    }

    fn run(&mut self, call: Call) -> Result<Answer, Code> {
        Ok(match call {
            Call::Deposit { wallet, amount } => {
                self.wallets.edit(wallet).balance += valid(amount)?;
                Answer::Balance(self.wallets.get(wallet).balance)
            }
            Call::Transfer { wallet, to, amount } => {
                withdraw(&mut self.wallets.edit(wallet).balance, valid(amount)?)?;
                self.wallets.edit(to).balance += amount;
                Answer::Balance(self.wallets.get(wallet).balance)
            }
            Call::SetProfile { wallet, profile } => {
                require(profile.bytes <= MAX_PROFILE_BYTES, Code::TooLong)?;
                self.wallets.edit(wallet).profile = profile;
                Answer::Null
            }
            Call::GetProfile { wallet } => {
                let mut text = Vec::new();
                self.wallets.get(wallet).profile.write(&mut text);
                Answer::profile(&text)
            }
            Call::GetWallet { wallet } => {
                let Wallet { balance, profile } = self.wallets.get(wallet);
                Answer::Wallet { balance, profile_bytes: profile.bytes }
            }
            Call::Payout { promoter, to, amount } => {
                withdraw(&mut self.promoters.edit(promoter).balance, valid(amount)?)?;
                self.wallets.edit(to).balance += amount;
                Answer::Balance(self.promoters.get(promoter).balance)
            }
            Call::GetPromoter { promoter } => {
                let Promoter { balance, sales } = self.promoters.get(promoter);
                Answer::Promoter { balance, sales }
            }
            Call::GetTicket { ticket } => self.ticket(ticket),
            Call::List { seat, price, promoter } => {
                valid(price.into())?;
                require(self.seats.get(seat).price == 0, Code::Exists)?;
                *self.seats.edit(seat) = Seat { price, promoter, ..Seat::default() };
                Answer::Null
            }
            Call::Purchase { seat, fan } => self.purchase(seat, fan)?,
            Call::Refund { seat, fan } => self.refund(seat, fan)?,
            Call::GetSeat { seat } => match self.seats.get(seat) {
                Seat { sold: false, .. } => Answer::FreeSeat,
                Seat { last_buyer: owner, sales: sale, .. } => {
                    Answer::SoldSeat { owner, ticket: Ticket::Seat { seat, sale } }
                }
            },
            Call::OpenFloor { floor, capacity, price, promoter } => {
                valid(capacity.into())?;
                valid(price.into())?;
                require(self.floors.get(floor).price == 0, Code::Exists)?;
                *self.floors.edit(floor) = Floor { price, promoter, capacity, sold: 0 };
                Answer::Null
            }
            Call::PurchaseFloor { floor, fan } => self.purchase_floor(floor, fan)?,
            Call::GetFloor { floor } => Answer::Sold(self.floors.get(floor).sold),
            Call::OpenSection { section, seats } => {
                require(self.sections.get(section).seats.is_none(), Code::Exists)?;
                self.sections.edit(section).seats = Some(seats);
                Answer::Null
            }
            Call::BestAvailable { section, fan } => self.best_available(section, fan)?,
            Call::GetSection { section } => Answer::Next(self.sections.get(section).next),
            Call::Order { fan, seats } => {
                let mut tickets = Vec::new();
                for seat in seats.iter() {
                    tickets.extend(self.purchase(seat, fan)?.tickets_bought());
                }
                Answer::Ordered(tickets.into())
            }
            Call::Report { wallets, promoters } => {
                let wallets = wallets.iter().map(|key| self.wallets.get(key).balance);
                let promoters = promoters.iter().map(|key| self.promoters.get(key).balance);
                Answer::Total(wallets.chain(promoters).sum())
            }
        })
    }

    fn purchase(&mut self, seat: u32, fan: u32) -> Result<Answer, Code> {
        let before @ Seat { price, promoter, sales, .. } = self.seats.get(seat);
        require(price > 0, Code::UnknownSeat)?;
        require(!before.sold, Code::Sold)?;
        self.charge(fan, promoter, price)?;
        if sales > 0 {
            self.ticket_holders.insert(Ticket::Seat { seat, sale: sales }, before.last_buyer);
        }
        *self.seats.edit(seat) = Seat { sales: sales + 1, last_buyer: fan, sold: true, ..before };
        Ok(Answer::Bought { ticket: Ticket::Seat { seat, sale: sales + 1 }, price })
    }

    fn refund(&mut self, seat: u32, fan: u32) -> Result<Answer, Code> {
        let Seat { price, promoter, sales, last_buyer, sold } = self.seats.get(seat);
        require(sold && last_buyer == fan, Code::NotOwner)?;
        self.seats.edit(seat).sold = false;
        let promoter = self.promoters.edit(promoter);
        withdraw(&mut promoter.balance, price.into())?;
        promoter.sales -= 1;
        self.wallets.edit(fan).balance += i64::from(price);
        Ok(Answer::Refunded(Ticket::Seat { seat, sale: sales }))
    }

    fn purchase_floor(&mut self, floor: u32, fan: u32) -> Result<Answer, Code> {
        let Floor { price, promoter, capacity, sold } = self.floors.get(floor);
        require(price > 0, Code::UnknownFloor)?;
        require(sold < capacity, Code::SoldOut)?;
        self.floors.edit(floor).sold += 1;
        self.charge(fan, promoter, price)?;
        let ticket = Ticket::Floor { floor, sale: sold + 1 };
        self.ticket_holders.insert(ticket, fan);
        Ok(Answer::Bought { ticket, price })
    }

    fn best_available(&mut self, section: u32, fan: u32) -> Result<Answer, Code> {
        let Section { seats, next } = self.sections.get(section);
        for seat in seats.unwrap_or_default().iter().skip(next as usize) {
            self.sections.edit(section).next += 1;
            if !self.seats.get(seat).sold {
                return self.purchase(seat, fan);
            }
        }
        Ok(Answer::Null)
    }

    fn charge(&mut self, fan: u32, promoter: u32, price: u32) -> Result<(), Code> {
        withdraw(&mut self.wallets.edit(fan).balance, price.into())?;
        let promoter = self.promoters.edit(promoter);
        promoter.balance += i64::from(price);
        promoter.sales += 1;
        Ok(())
    }

    fn ticket(&self, ticket: Ticket) -> Answer {
        let holder = || self.ticket_holders[&ticket];
        match ticket {
            Ticket::Seat { seat, sale } => match self.seats.get(seat) {
                Seat { sales, .. } if !(1..=sales).contains(&sale) => Answer::Null,
                Seat { sales, price, last_buyer, sold, .. } if sale == sales => {
                    Answer::Ticket { fan: last_buyer, price, void: !sold }
                }
                Seat { price, .. } => Answer::Ticket { fan: holder(), price, void: true },
            },
            Ticket::Floor { floor, sale } => match self.floors.get(floor) {
                Floor { sold, .. } if !(1..=sold).contains(&sale) => Answer::Null,
                Floor { price, .. } => Answer::Ticket { fan: holder(), price, void: false },
            },
        }
    }
}

fn require(condition: bool, otherwise: Code) -> Result<(), Code> {
    if condition { Ok(()) } else { Err(otherwise) }
}

fn valid(amount: i64) -> Result<i64, Code> {
    require((1..=MAX_AMOUNT).contains(&amount), Code::BadAmount).map(|()| amount)
}

fn withdraw(balance: &mut i64, amount: i64) -> Result<(), Code> {
    require(*balance >= amount, Code::InsufficientFunds)?;
    *balance -= amount;
    Ok(())
}
