//! For `python/benches/users.py`: prints the seconds that each of 100 calls takes, with the token on its input.

use std::time::Instant;

use epochwright_client::{Client, Options};
use serde_json::json;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let token = Some(std::io::read_to_string(std::io::stdin())?);
    let client =
        Client::with_options(std::env::args().skip(1), Options { token, ..Options::default() })?;
    for _ in 0..100 {
        let began = Instant::now();
        client.call::<()>("fan", "ada", "visit", json!({})).await?;
        println!("{}", began.elapsed().as_secs_f64());
    }
    Ok(())
}
