//! Reads a team's JSON body inside its door, deadline, account and memory.
//!
//! A body of arguments is short, but as a tree of small objects it takes a hundred times its length, and milliseconds to make.

use super::{error::Result, extract::Team, follow::RECEIVED};

/// Trees up to this size take less to make than to ask for, and the connection's own allowance covers them.
const SMALL_TREES: usize = 64 << 10;

/// About the most memory that reading some JSON takes, with the copies that are made on the way.
fn memory_for(json: &[u8]) -> usize {
    let weight = |byte: &u8| match byte {
        b'{' => 2048,
        b'[' | b',' | b':' => 256,
        _ => 8,
    };
    // No object that has a member is shorter than five bytes.
    json.iter().map(weight).sum::<usize>().min(512 * json.len())
}

impl Team {
    /// Runs `read`, which must keep no tree of the body once it has ended. The time that this takes counts toward the request's.
    pub async fn read_json<T, F>(&mut self, body: Vec<u8>, read: impl FnOnce(Vec<u8>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        _ = RECEIVED.try_with(|bytes| bytes.set(bytes.get() + body.len()));
        let memory = memory_for(&body);
        if memory <= SMALL_TREES {
            return read(body).await;
        }
        let work = self.node().admit_errand(&self.caller).await?;
        let reading = async {
            let _permit = work.reserve_step(memory).await?;
            work.run(read(body)).await
        };
        let outcome = self.within(&work, reading).await;
        self.caller = self.caller.after(&work);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_or_bushy_body_takes_a_turn() {
        let call = br#"{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"count","arguments":{"q":"a"}}}"#;
        assert!(memory_for(call) < SMALL_TREES / 4);
        assert!(memory_for(r#"{"a":0},"#.repeat(15_700).as_bytes()) > 30 << 20);
    }
}
