//! Counts what each request really holds, as it allocates and frees. No code has to remember to.
//!
//! A large block carries its owner's name at its end, so it counts until it is freed, wherever that is. For a small one
//! that would cost too much. So a request is given the balance of the small blocks that its thread allocates and frees
//! while the request is being polled, which is wrong only by those that it passes to others or gets from them.
#![allow(unsafe_code, reason = "an allocator")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// The largest block that has no owner's name.
const SMALL: usize = 64 << 10;
/// Null, or from [`Arc::as_ptr`].
type Owner = *const Held;

thread_local! {
    /// The request that this thread is polling, and its balance of small blocks in this poll.
    static OWNER: Cell<Owner> = const { Cell::new(ptr::null()) };
    static BALANCE: Cell<isize> = const { Cell::new(0) };
}

/// What one request holds, in bytes.
#[derive(Default)]
pub(crate) struct Held {
    small: AtomicUsize,
    large: AtomicUsize,
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.small.load(Relaxed) + self.large.load(Relaxed)
    }

    /// Counts what `poll` allocates and frees, but for what it does inside another such call.
    pub fn count<T>(self: &Arc<Self>, poll: impl FnOnce() -> T) -> T {
        let outer = (OWNER.replace(Arc::as_ptr(self)), BALANCE.replace(0));
        let _restore = scopeguard::guard(outer, |(owner, balance)| {
            OWNER.set(owner);
            let own = BALANCE.replace(balance);
            // Freeing what others allocated earns no credit.
            _ = self.small.fetch_update(Relaxed, Relaxed, |small| (own != 0).then(|| small.saturating_add_signed(own)));
        });
        poll()
    }
}

/// Wraps the program's allocator. Without it, requests seem to hold nothing and none is ever stopped.
pub struct Counting<A>(pub A);

/// The layout of a large block with its owner's name.
fn named(layout: Layout) -> Option<Layout> {
    Layout::from_size_align(layout.size() + size_of::<Owner>(), layout.align()).ok()
}

#[inline]
fn add_to_balance(bytes: isize) {
    BALANCE.set(BALANCE.get().wrapping_add(bytes));
}

/// Makes the present request the owner of a block, which must be null or have room for the name after `size` bytes.
unsafe fn claim(block: *mut u8, size: usize) -> *mut u8 {
    let owner = OWNER.get();
    if !block.is_null() {
        // SAFETY: `Held::count` borrows the `Arc` for as long as `OWNER` points to it, and the block keeps a count of its own.
        unsafe {
            if let Some(held) = owner.as_ref() {
                Arc::increment_strong_count(owner);
                held.large.fetch_add(size, Relaxed);
            }
            block.add(size).cast::<Owner>().write_unaligned(owner);
        }
    }
    block
}

/// Ends one [`claim`], given the name that it wrote.
unsafe fn release(owner: Owner, size: usize) {
    if !owner.is_null() {
        // SAFETY: this takes over the block's count. If that was the last, a small block is freed, which comes not here.
        unsafe { Arc::from_raw(owner) }.large.fetch_sub(size, Relaxed);
    }
}

impl<A: GlobalAlloc> Counting<A> {
    #[inline]
    unsafe fn allocate(&self, layout: Layout, inner: impl FnOnce(Layout) -> *mut u8) -> *mut u8 {
        if layout.size() <= SMALL {
            add_to_balance(layout.size() as isize);
            return inner(layout);
        }
        // SAFETY: the block is made with room for the name.
        named(layout).map_or(ptr::null_mut(), |named| unsafe { claim(inner(named), layout.size()) })
    }

    /// Resizes a block that is large before or after.
    #[cold]
    unsafe fn resize_large(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let (was_large, is_large) = (old.size() > SMALL, size > SMALL);
        // SAFETY: the caller's layouts are valid, and each block is passed on with the layout that it was made with.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            let whole = |layout, is_large| if is_large { named(layout) } else { Some(layout) };
            let (Some(from), Some(to)) = (whole(old, was_large), whole(new, is_large)) else { return ptr::null_mut() };
            let owner = was_large.then(|| block.add(old.size()).cast::<Owner>().read_unaligned());
            let moved = self.0.realloc(block, from, to.size());
            if moved.is_null() {
                return moved;
            }
            match owner {
                Some(owner) => release(owner, old.size()),
                None => add_to_balance(-(old.size() as isize)),
            }
            if is_large {
                return claim(moved, size);
            }
            add_to_balance(size as isize);
            moved
        }
    }
}

// SAFETY: the inner allocator does the work. A block's size says whether it was made with room for a name, and callers
// must give that size back.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { self.allocate(layout, |layout| self.0.alloc(layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.allocate(layout, |layout| self.0.alloc_zeroed(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if layout.size() <= SMALL {
            add_to_balance(-(layout.size() as isize));
            return unsafe { self.0.dealloc(block, layout) };
        }
        unsafe {
            release(block.add(layout.size()).cast::<Owner>().read_unaligned(), layout.size());
            self.0.dealloc(block, named(layout).unwrap_unchecked());
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if layout.size().max(size) > SMALL {
            return unsafe { self.resize_large(block, layout, size) };
        }
        add_to_balance(size as isize - layout.size() as isize);
        unsafe { self.0.realloc(block, layout, size) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Counting<std::alloc::System> = Counting(std::alloc::System);

    #[test]
    fn a_large_block_counts_for_whoever_last_sized_it_until_anyone_frees_it() {
        let [first, second] = [(); 2].map(|()| Arc::new(Held::default()));
        let mut bytes = first.count(|| vec![7u8; SMALL]);
        for (size, owner, other) in [(SMALL + 1, &first, &second), (1 << 22, &second, &first), (9, &second, &first)] {
            owner.count(|| {
                bytes.reserve_exact(size.saturating_sub(bytes.len()));
                bytes.resize(size, 7);
                bytes.shrink_to_fit();
            });
            assert_eq!((owner.bytes(), other.bytes()), (size, 0));
            assert!(bytes.iter().all(|&byte| byte == 7));
        }
        let zeros = first.count(|| vec![0u8; 1 << 20]);
        assert_eq!((first.bytes(), Arc::strong_count(&first)), (1 << 20, 2));
        std::thread::spawn(|| drop(zeros)).join().expect("it only drops");
        assert_eq!((first.bytes(), Arc::strong_count(&first)), (0, 1));
    }

    #[test]
    fn small_blocks_count_for_the_innermost_request() {
        let [outer, inner] = [(); 2].map(|()| Arc::new(Held::default()));
        let kept = outer.count(|| (vec![1u8; 100], inner.count(|| vec![1u8; 30]), vec![1u8; 5]));
        assert_eq!((outer.bytes(), inner.bytes()), (105, 30));
        outer.count(|| drop(kept));
        assert_eq!((outer.bytes(), inner.bytes()), (0, 30));
    }
}
