//! An attribute that boxes an async function's future, to keep builds short. See `journal/build-time.md`.

use proc_macro::TokenStream;
use quote::quote;
use syn::{ItemFn, ReturnType, parse_macro_input};

/// Runs the body of an `async fn` as a boxed `dyn Future`. A future that is not boxed is compiled again, with all that
/// it awaits, in each crate that polls it.
///
/// The signature stays as it is. `async-trait` and `async-recursion` add bounds between its lifetimes, and under those
/// the compiler keeps no proof that a type is `Send`.
///
/// ```
/// #[tidewrack_boxed::boxed]
/// async fn last(fill: &u8) -> u8 {
///     let bytes = [*fill; 4096];
///     std::future::ready(()).await;
///     bytes[4095]
/// }
/// assert!(size_of_val(&last(&1)) < 64);
/// ```
#[proc_macro_attribute]
pub fn boxed(_options: TokenStream, function: TokenStream) -> TokenStream {
    let ItemFn { attrs, vis, sig, block } = parse_macro_input!(function);
    let output = match &sig.output {
        ReturnType::Default => quote!(()),
        ReturnType::Type(_, output) => quote!(#output),
    };
    quote! {
        #(#attrs)* #vis #sig {
            let body: ::std::pin::Pin<Box<dyn Future<Output = #output> + Send + '_>> = Box::pin(async move #block);
            body.await
        }
    }
    .into()
}
