//! Gives each task a borrow of only the parts of the node's state that it declares.
//!
//! The node owns a [`NodeState`]. A task's module declares its own `Context` with [`define_context!`],
//! and a caller makes one with [`View::narrow`]. The compiler refuses every other access.

use std::ops::{Deref, DerefMut};

use firemesh_clock::Time;
use firemesh_replica::timing::Timing;
use firemesh_types::Ms;

/// The parts of the state.
pub mod parts {
    pub use firemesh_link::Link;
    pub use firemesh_replica::Replica;

    pub use crate::state::activity::{Activity, Timer};
    pub use crate::state::convergence::Convergence;
    pub use crate::state::load::Load;
    pub use crate::state::outbox::Outbox;
    pub use crate::state::peers::Peers;
    pub use crate::state::repair_clock::RepairClock;
    pub use crate::state::sectors::Sectors;
    pub use crate::state::selector::ForwarderSelector as Selector;
    pub use crate::state::store::Store;

    /// The replica's. The link keeps its own.
    pub type Outputs = Vec<firemesh_replica::Output>;
    pub type Random = rand_chacha::ChaCha12Rng;
    pub type Verifications = Vec<crate::state::verifications::Verification>;
}

/// Defines a module's `Context`, a [`View`] with a shared borrow of each part in `read` and an
/// exclusive one of each in `write`.
///
/// ```
/// firemesh_dissemination::define_context! { read: [Load], write: [Timer] }
///
/// fn schedule_poll(context: &mut Context) {
///     context.timer.wake_ms = context.load.latency_ms;
/// }
/// ```
///
/// A part that is only read cannot be changed:
///
/// ```compile_fail
/// firemesh_dissemination::define_context! { read: [Load, Timer], write: [] }
///
/// fn schedule_poll(context: &mut Context) {
///     context.timer.wake_ms = context.load.latency_ms;
/// }
/// ```
#[macro_export]
macro_rules! define_context {
    (read: [$($read:ident),*], write: [$($write:ident),*] $(,)?) => {
        /// The parts of the node's state that this module uses.
        pub type Context<'a> = $crate::view::View<Borrows<'a>>;
        pub struct Borrows<'a>(std::marker::PhantomData<&'a ()>);

        impl<'a> $crate::view::Access for Borrows<'a> {}
        $crate::define_context!(
            @parts 0 $(| $crate::view::Part::$read.to_mask())*,
            0 $(| $crate::view::Part::$write.to_mask())*,
            Activity Convergence Link Load Outbox Outputs Peers Random RepairClock Replica Sectors
            Selector Store Timer Verifications
        );
    };
    (@parts $read_mask:expr, $write_mask:expr, $($part:ident)*) => {$(
        impl<'a> $crate::view::Holds<$crate::view::parts::$part> for Borrows<'a> {
            type Holder = <$crate::view::Mode<
                { $crate::view::Part::$part.is_in($read_mask) },
                { $crate::view::Part::$part.is_in($write_mask) },
            > as $crate::view::Holds<&'a $crate::view::parts::$part>>::Holder;
        }
    )*};
}

macro_rules! define_view {
    ($($field:ident: $part:ident,)*) => {
        /// The node's state at one instant, as far as `A` gives access to it. The fields before the
        /// parts are copies, which only the node sets.
        pub struct View<A: Access> {
            pub time: Time,
            /// `time.now` in milliseconds.
            pub now_ms: Ms,
            pub timing: Timing,
            /// When the node started, or resumed after a pause.
            pub joined_ms: Ms,
            /// False on radios that repeat frames by themselves.
            pub may_relay: bool,
            /// True if the roster has a drone.
            pub has_drones: bool,
            /// Secret, for the ids of items that collide.
            pub id_salt: [u8; 8],
            $(pub $field: Holder<A, parts::$part>,)*
        }

        /// States for each part whether a view owns, borrows or lacks it.
        pub trait Access: $(Holds<parts::$part> +)* {}

        pub enum Part {
            $($part,)*
        }

        impl<A: Access> View<A> {
            /// Lends the parts that `B` declares. This view must have each, and be able to write those that `B` writes.
            #[inline(always)]
            pub fn narrow<'b, B: Access>(&'b mut self) -> View<B>
            where
                $(Holder<B, parts::$part>: Reborrow<'b, Holder<A, parts::$part>>,)*
            {
                View {
                    time: self.time,
                    now_ms: self.now_ms,
                    timing: self.timing,
                    joined_ms: self.joined_ms,
                    may_relay: self.may_relay,
                    has_drones: self.has_drones,
                    id_salt: self.id_salt,
                    $($field: Reborrow::reborrow(&mut self.$field),)*
                }
            }
        }
    };
}

define_view! {
    activity: Activity,
    convergence: Convergence,
    link: Link,
    load: Load,
    outbox: Outbox,
    outputs: Outputs,
    peers: Peers,
    rng: Random,
    repair_clock: RepairClock,
    replica: Replica,
    sectors: Sectors,
    selector: Selector,
    store: Store,
    timer: Timer,
    verifications: Verifications,
}

/// The whole state, which only the node holds.
pub type NodeState = View<Owned>;

pub struct Owned;

impl Access for Owned {}

impl<T> Holds<T> for Owned {
    type Holder = Box<T>;
}

/// Gives the type of the field for the part `T`: `Box<T>`, `&T`, `&mut T` or `NotBorrowed`.
pub trait Holds<T> {
    type Holder;
}

type Holder<A, T> = <A as Holds<T>>::Holder;

/// The field of a part that `define_context!` does not list.
pub struct NotBorrowed;

/// The bound of a function that several tasks share, and that reads the part `T`.
pub trait Reads<T>: Access + Holds<T, Holder: Deref<Target = T>> {}

/// As `Reads`, for a function that changes `T`.
pub trait Writes<T>: Reads<T> + Holds<T, Holder: DerefMut> {}

impl<T, A: Access + Holds<T, Holder: Deref<Target = T>>> Reads<T> for A {}
impl<T, A: Reads<T> + Holds<T, Holder: DerefMut>> Writes<T> for A {}

impl Part {
    pub const fn to_mask(self) -> u32 {
        1 << self as u32
    }

    pub const fn is_in(self, mask: u32) -> bool {
        self.to_mask() & mask != 0
    }
}

/// Maps the list of `define_context!` that names a part to its field's type.
pub struct Mode<const IS_READ: bool, const IS_WRITTEN: bool>;

impl<T> Holds<&T> for Mode<false, false> {
    type Holder = NotBorrowed;
}

impl<'a, T> Holds<&'a T> for Mode<true, false> {
    type Holder = &'a T;
}

impl<'a, T> Holds<&'a T> for Mode<false, true> {
    type Holder = &'a mut T;
}

/// Makes a narrower view's field from a wider view's, whose type is `H`.
pub trait Reborrow<'b, H> {
    fn reborrow(field: &'b mut H) -> Self;
}

impl<H> Reborrow<'_, H> for NotBorrowed {
    fn reborrow(_: &mut H) -> Self {
        Self
    }
}

impl<'b, T, H: Deref<Target = T>> Reborrow<'b, H> for &'b T {
    fn reborrow(field: &'b mut H) -> Self {
        field
    }
}

impl<'b, T, H: DerefMut<Target = T>> Reborrow<'b, H> for &'b mut T {
    fn reborrow(field: &'b mut H) -> Self {
        field
    }
}
