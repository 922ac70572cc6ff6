//! The `tidewrack` program.

use mimalloc::MiMalloc;
use tidewrack_engine::Counting;

#[global_allocator]
static ALLOCATOR: Counting<MiMalloc> = Counting(MiMalloc);

fn main() -> std::process::ExitCode {
    tidewrack::cli::main()
}
