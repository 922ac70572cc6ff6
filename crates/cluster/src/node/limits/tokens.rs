//! A token bucket, also for requests whose cost is known only when they end.
//!
//! A request is let in unless the bucket is in debt, so one of any size can pass. A read pays ahead what recent ones have cost. If
//! many at once cost far more, their answers are refused once the debt is too deep. So the limit holds whatever the requests are.
//!
//! A reply that is streamed can't be refused any more, so it pays as it goes. Once the last minute has had all that it may, only one
//! stream goes on at its own pace: the first to pay since it had room, or the one that filled it. No other follows it until there is room.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// In seconds of the rate: what a bucket starts with, the most that it saves, and the debt at which answers are refused.
const FIRST: f64 = 1.0;
const MOST: f64 = 4.0;
const OVERDRAFT: f64 = 3.0;
const _: () =
    assert!(MOST + FIRST + 2.0 * OVERDRAFT <= 0.2 * 60.0, "a minute in which the bucket moves is within 120%");
/// What a minute may have had before streams are slowed. No read is let in at that point, so a lone one never is.
const MINUTE: f64 = 60.0 + MOST + OVERDRAFT;
/// No hint is longer, since the limit may be raised.
const LONGEST_WAIT: f64 = 10.0;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Spending {
    /// A request that costs so much.
    Whole(f64),
    /// A read, which is told its advance.
    Begin,
    End {
        advance: f64,
        cost: f64,
        /// Whether it waits to hear if it may be answered.
        is_answer: bool,
    },
    /// A read that is being answered has cost so much more. It is new in format 6.
    More { read: u64, cost: f64 },
    /// A read that has been answered has cost so much more. It is new in format 6.
    Rest(f64),
}

pub struct TokenBucket {
    rate: f64,
    filled: Instant,
    /// What is left after the requests that have ended, and after the advances of the others too.
    settled: f64,
    expected: f64,
    advance: f64,
    /// What each second of the last minute was charged, oldest first.
    minute: VecDeque<(Instant, f64)>,
    /// The stream that is not slowed.
    spared: Option<u64>,
}

impl TokenBucket {
    pub fn new(per_second: u64) -> Self {
        let rate = per_second as f64;
        Self {
            rate,
            filled: Instant::now(),
            settled: FIRST * rate,
            expected: FIRST * rate,
            advance: 0.0,
            minute: VecDeque::new(),
            spared: None,
        }
    }

    /// Returns the advance, or how long to wait.
    pub fn spend(&mut self, spending: Spending) -> Result<f64, Duration> {
        let earned = std::mem::replace(&mut self.filled, Instant::now()).elapsed().as_secs_f64() * self.rate;
        for left in [&mut self.settled, &mut self.expected] {
            *left = (*left + earned).min(MOST * self.rate);
        }
        self.minute.retain(|(began, _)| began.elapsed().as_secs() < 60);
        if self.minute.iter().map(|(_, cost)| cost).sum::<f64>() < MINUTE * self.rate {
            self.spared = None;
        }
        let cost = match spending {
            Spending::More { read, cost } => {
                self.spared.get_or_insert(read);
                cost
            }
            Spending::Whole(_) | Spending::Begin if self.settled.min(self.expected) <= 0.0 => return Err(self.wait()),
            Spending::Whole(cost) | Spending::Rest(cost) => cost,
            Spending::Begin => {
                self.expected -= self.advance;
                0.0
            }
            Spending::End { advance, cost, is_answer } => {
                (self.expected, self.advance) = (self.expected + advance, cost.max(0.75 * self.advance));
                if is_answer && self.settled < -OVERDRAFT * self.rate {
                    return Err(self.wait());
                }
                cost
            }
        };
        (self.settled, self.expected) = (self.settled - cost, self.expected - cost);
        match self.minute.back_mut().filter(|(began, _)| began.elapsed().as_secs() < 1) {
            Some((_, sum)) => *sum += cost,
            None => self.minute.push_back((Instant::now(), cost)),
        }
        match spending {
            Spending::More { read, .. } if self.spared != Some(read) => Err(self.wait()),
            _ => Ok(self.advance),
        }
    }

    fn wait(&self) -> Duration {
        // Advances may be paid back at any moment.
        let debt = (-self.settled).max((-self.expected).min(self.rate)).max(0.0);
        Duration::from_secs_f64(if debt < LONGEST_WAIT * self.rate { debt / self.rate + 0.01 } else { LONGEST_WAIT })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::*;

    /// The least and the most that 32 clients get answered in any minute of three, at 100 a second. `cost` goes by the time.
    async fn minutes(cost: fn(u64) -> f64) -> (f64, f64) {
        let (bucket, answered, began) = (Mutex::new(TokenBucket::new(100)), Mutex::new([0.0; 200]), Instant::now());
        let client = async |_| {
            while began.elapsed().as_secs() < 180 {
                let read = async {
                    let (advance, cost) = (bucket.lock().spend(Spending::Begin)?, cost(began.elapsed().as_secs()));
                    sleep(Duration::from_millis(100 + cost as u64)).await;
                    bucket.lock().spend(Spending::End { advance, cost, is_answer: true }).map(|_| cost)
                };
                match read.await {
                    Ok(cost) => answered.lock()[began.elapsed().as_secs() as usize] += cost,
                    Err(wait) => sleep(wait).await,
                }
            }
        };
        join_all((0..32).map(client)).await;
        let answered = answered.into_inner();
        let sums = answered[..180].windows(60).map(|minute| minute.iter().sum());
        sums.fold((f64::MAX, 0.0), |(least, most), sum| (least.min(sum), most.max(sum)))
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_stream_that_fills_a_minute_goes_on_at_its_own_pace() {
        let mut bucket = TokenBucket::new(100);
        let mut goes_on = |read, cost| bucket.spend(Spending::More { read, cost }).is_ok();
        assert!(goes_on(1, 3_000.0) && goes_on(2, 4_000.0));
        assert!(!goes_on(1, 1.0) && goes_on(2, 50_000.0) && !goes_on(1, 1.0));
        sleep(Duration::from_secs(60)).await;
        assert!(goes_on(1, 1.0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_stream_is_not_slowed_though_the_work_before_its_first_part_fills_the_minute() {
        let mut bucket = TokenBucket::new(1);
        for read in [1, 2] {
            let advance = bucket.spend(Spending::Begin).unwrap();
            bucket.spend(Spending::End { advance, cost: 100.0, is_answer: true }).unwrap();
            assert!(bucket.spend(Spending::More { read, cost: 1.0 }).is_ok());
            assert!(bucket.spend(Spending::More { read: 3, cost: 1.0 }).is_err());
            sleep(Duration::from_secs(200)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn every_minute_is_near_the_limit_even_if_requests_suddenly_cost_far_more() {
        let costs: [fn(u64) -> f64; 3] = [|_| 2.0, |_| 500.0, |second| if second / 40 % 2 == 0 { 2.0 } else { 500.0 }];
        for cost in costs {
            let (least, most) = minutes(cost).await;
            assert!(least >= 4_800.0 && most <= 7_200.0 + 500.0, "{least} to {most}");
        }
    }
}
