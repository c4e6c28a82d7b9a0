//! The user's calls: lines as in `/v1/batch`, in which a template may have placeholders.
//!
//! A call is a function of the seed and its own number. So it can be sent again without being kept.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use rand::distr::weighted::WeightedIndex;
use rand::distr::{Alphanumeric, Distribution};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// One line, with its placeholders filled in.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Line {
    pub(crate) entity: String,
    pub(crate) key: String,
    pub(crate) function: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) args: Option<Box<RawValue>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) read: bool,
    /// How often the line is drawn, relative to the others.
    #[serde(skip_serializing)]
    weight: Option<f64>,
    /// How often the line is sent in a setup.
    #[serde(skip_serializing)]
    count: Option<u64>,
    /// Ignored, because the check needs IDs that were never sent before.
    #[serde(default, rename = "id", skip_serializing)]
    _id: IgnoredAny,
}

enum Part {
    Literal(String),
    Number,
    Uniform(i64, i64),
    Zipf(Zipf<f64>),
    Text(usize),
}

struct Template {
    parts: Vec<Part>,
    name: usize,
    count: u64,
}

/// The calls of one file.
pub(crate) struct Calls {
    templates: Vec<Template>,
    /// Each is `entity.function`.
    pub(crate) names: Vec<String>,
    /// Without weights, the lines are sent in order.
    weights: Option<WeightedIndex<f64>>,
    seed: u64,
}

impl Calls {
    pub(crate) fn read(
        file: &Path,
        is_template: bool,
        seed: u64,
        run: &str,
    ) -> anyhow::Result<Self> {
        let parse = || Self::parse(&epochwright_disk::read_text(file)?, is_template, seed, run);
        parse().with_context(|| format!("cannot use {}", file.display()))
    }

    fn parse(text: &str, is_template: bool, seed: u64, run: &str) -> anyhow::Result<Self> {
        let (mut templates, mut names, mut weights) = (Vec::new(), Vec::new(), Vec::new());
        for (number, text) in (1..).zip(text.lines()) {
            if text.trim().is_empty() || text.starts_with('#') {
                continue;
            }
            let parts =
                if is_template { parts(text, run) } else { Ok(vec![Part::Literal(text.into())]) };
            let sample = parts.and_then(|it| Ok((fill(&it, 0, &mut random(seed, 0))?, it)));
            let (line, parts) = sample.with_context(|| format!("line {number}"))?;
            let name = format!("{}.{}", line.entity, line.function);
            let name = names.iter().position(|other| *other == name).unwrap_or_else(|| {
                names.push(name);
                names.len() - 1
            });
            templates.push(Template { parts, name, count: line.count.unwrap_or(1) });
            weights.push(line.weight.unwrap_or(1.0));
        }
        ensure!(!templates.is_empty(), "it has no calls");
        let weights = is_template.then(|| WeightedIndex::new(weights)).transpose()?;
        Ok(Self { templates, names, weights, seed })
    }

    pub(crate) fn lines(&self) -> u64 {
        self.templates.len() as u64
    }

    /// The load's call with this number, and the index of its name.
    pub(crate) fn draw(&self, index: u64) -> anyhow::Result<(Line, usize)> {
        let mut random = random(self.seed, index);
        let line = self.weights.as_ref().map_or(index as usize, |it| it.sample(&mut random));
        let template = &self.templates[line];
        Ok((fill(&template.parts, index, &mut random)?, template.name))
    }

    /// For each line, all the calls that it stands for in a setup.
    pub(crate) fn stages(&self) -> impl Iterator<Item: Iterator<Item = anyhow::Result<Line>>> {
        (1..).zip(&self.templates).map(move |(line, Template { parts, count, .. })| {
            let seed = self.seed.wrapping_add(line);
            (0..*count).map(move |index| fill(parts, index, &mut random(seed, index)))
        })
    }
}

fn random(seed: u64, index: u64) -> SmallRng {
    SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), seed))
}

fn parts(mut text: &str, run: &str) -> anyhow::Result<Vec<Part>> {
    let mut parts = Vec::new();
    while let Some((literal, rest)) = text.split_once("${") {
        let (inside, rest) = rest.split_once('}').context("a `${` has no `}`")?;
        let part = placeholder(inside, run).with_context(|| format!("in ${{{inside}}}"))?;
        parts.extend([Part::Literal(literal.into()), part]);
        text = rest;
    }
    parts.push(Part::Literal(text.into()));
    Ok(parts)
}

fn placeholder(text: &str, run: &str) -> anyhow::Result<Part> {
    let words = text.split(['(', ',', ')']).map(str::trim).filter(|word| !word.is_empty());
    Ok(match Vec::from_iter(words)[..] {
        ["n"] => Part::Number,
        ["run"] => Part::Literal(run.into()),
        ["text", length] => Part::Text(length.parse()?),
        ["zipf", keys, skew] => Part::Zipf(Zipf::new(keys.parse::<u32>()?.into(), skew.parse()?)?),
        ["uniform", low, high] => {
            let (low, high) = (low.parse()?, high.parse()?);
            ensure!(low <= high, "the range is empty");
            Part::Uniform(low, high)
        }
        _ => bail!("use n, run, uniform(LOW,HIGH), zipf(KEYS,SKEW) or text(LENGTH)"),
    })
}

fn fill(parts: &[Part], index: u64, random: &mut SmallRng) -> anyhow::Result<Line> {
    let mut text = String::new();
    for part in parts {
        match part {
            Part::Literal(literal) => text.push_str(literal),
            Part::Number => write!(text, "{}", index + 1)?,
            Part::Uniform(low, high) => write!(text, "{}", random.random_range(*low..=*high))?,
            Part::Zipf(zipf) => write!(text, "{}", zipf.sample(random))?,
            Part::Text(length) => {
                text.extend(Alphanumeric.sample_iter(&mut *random).take(*length).map(char::from));
            }
        }
    }
    serde_json::from_str(&text).with_context(|| format!("this is not a call: {text:.200}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEMPLATE: &str = r#"
# A comment.
{"weight":9,"entity":"a","key":"${run}-${zipf(10, 1)}","function":"f","args":{"x":${uniform(3,4)}}}
{"count":3,"entity":"b","key":"${n}${text(2)}","function":"g"}"#;

    #[test]
    fn lines_are_drawn_by_weight_and_can_be_drawn_again() {
        let calls = Calls::parse(TEMPLATE, true, 7, "r").unwrap();
        let draw = |index| {
            let line = calls.draw(index).unwrap().0;
            format!("{} {}", line.key, line.args.as_deref().map_or("", RawValue::get))
        };
        let drawn = Vec::from_iter((0..1000).map(draw));
        assert_eq!(drawn, Vec::from_iter((0..1000).map(draw)));
        let count = |part| drawn.iter().filter(|it| it.contains(part)).count();
        assert!((850..950).contains(&count("r-")), "{}", count("r-"));
        assert!(count("r-1 ") > 3 * count("r-9 ") && count("r-9 ") > 0);
        assert_eq!(count(":3}") + count(":4}"), count("r-"));
    }

    #[test]
    fn a_setup_numbers_the_calls_of_each_line_from_one() {
        let calls = Calls::parse(TEMPLATE, true, 7, "r").unwrap();
        let keys = calls.stages().last().unwrap().map(|line| line.unwrap().key[..1].to_owned());
        assert_eq!(Vec::from_iter(keys), ["1", "2", "3"]);
    }

    #[test]
    fn a_mistake_is_reported_with_its_line() {
        for bad in ["${", "${uniform(2,1)}", "${dice}", r#"{"entity":"a"}"#] {
            let error = Calls::parse(&format!("\n{bad}"), true, 7, "r").err().unwrap();
            assert_eq!(error.to_string(), "line 2");
        }
    }
}
