# Fortran array arguments

[bug-fortran-descriptors.md](bugs/native/fortran-descriptors.md) replaces the design below.

## The problem

With gfortran, a put of an `associate` name for a section, and a zero-copy put of `cells%salinity`, stored other elements
and returned status 0. The module relied on the compiler to pack a `contiguous` argument and to describe a pointer's target.

## What gfortran 12.2 passes correctly

A generated program passed each of 27 numeric and 14 character expressions to each of 13 dummy declarations, for reading and
for writing.

| dummy argument | wrong values | compiler crash |
|---|---|---|
| `contiguous`, of assumed rank or shape | an `associate` name for a section | |
| `pointer, intent(in)` | every component, `z%im`, sections of pointers to components | |
| `class(*) :: x(:)` | every component and complex part, and pointers to them | |
| assumed rank, typed or `type(*)` | none | `z%im` |
| assumed shape, typed or `type(*)` | none | |

So `start`, `count` and `shape`, which were `class(*)`, had the same fault. One expression failed with every declaration that
compiled: `texts(3:6)` of an array with deferred length. No declaration can correct that.

## The design

- **Values** have no attribute. Real types have one procedure per rank, for `z%im`. One per rank for every type took 24 to 26 s
  to compile at `-O2`, against 6 to 12 s for this design and 4 s before, on a loaded machine.
- **Indexes** are `type(*)`, and their element size comes from the C descriptor. Generic interfaces cannot tell optional arguments
  of two kinds apart.
- **Zero-copy** cannot outlive the call. A pointer dummy loses a component's offset, so it could only refuse one, and it gets a
  temporary for a vector subscript. Any other dummy gets a temporary that looks like the caller's array. So an array of 16 MiB
  or more is sent and flushed within the call, and a smaller one is copied. The threshold is an estimate, not a measurement. The
  cost is that a large zero-copy put does not overlap with computation; `epochstore_put` does.
- **Non-blocking gets** must outlive the call, so their dummy is `allocatable`: the compiler refuses every expression for which
  it might make a temporary. The module still compares the caller's address with the one that reaches C, and blocks if they differ.

## Pointers that are associated in another procedure

gfortran packs a pointer to a component only if it has seen the association. For a `pointer` dummy it passes the descriptor,
whose `span` is the size of the structure, and the callee ignores `span`. A put stored the neighbouring component.

| declaration of the values | result with gfortran 12.2 |
|---|---|
| assumed shape | The callee rebuilds the descriptor with `span` set to the element size, so the stride cannot be recovered. |
| `bind(c)` | The stride is right, but a vector subscript crashes the compiler. Worse, the caller reads the `span` of an allocatable array, which `a = pack(...)` leaves uninitialized (seen in the tree dump). Reading the raw descriptor has that fault too. |
| `contiguous` | Right even for `p(2:3)`. But the caller copies every pointer and assumed-shape array, contiguous or not, and would copy it back over other threads' gets. An assumed-rank actual argument and `z%im` crash the compiler. |
| assumed rank | The caller builds a descriptor with the right `span`. `z%im` crashes the compiler. **Chosen.** |

So the real types have one procedure too, which replaces the design above, and `epochstore_descriptors.inc` packs by byte
strides. That also covers a structure whose size is no multiple of the element's. The cost is that `z%im` no longer
compiles, which is an error and not a wrong value. The module compiles in 5 s at `-O2` (one run).

For `p(2:3)` the caller advances the address by the element size and not by `span`. The descriptor then equals that of a
pointer to the neighbouring component, so the callee can neither correct nor refuse it. Only `contiguous` avoids that.

## Wrong guesses

- A `pointer, intent(inout)` dummy seemed as safe as an allocatable one. For a pointer to `cells%number`, `is_contiguous` is true
  inside the procedure, and passing it on yields the neighbouring components, at `-O0` and `-O2`. `tests/layouts.F90` caught it.
- `type(*), optional :: start(:)` crashes at run time when an absent one is passed on. Assumed rank works.
- Inside `select rank`, gfortran takes the array for contiguous, even as `values(:)`. A section with a variable stride of 1 makes it
  check. `tests/layouts.F90` caught this at once.
- Functions with a result of deferred length keep the length in a static variable, so the module was not thread-safe. They now
  have computed lengths.
