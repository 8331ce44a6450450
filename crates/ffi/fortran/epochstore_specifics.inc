! Lists the specific procedures of a generic interface, whose names start with PREFIX.
#ifdef HAS_FIXED_RANKS
    module procedure PASTE(PREFIX)0, PASTE(PREFIX)1, PASTE(PREFIX)2
    module procedure PASTE(PREFIX)3, PASTE(PREFIX)4, PASTE(PREFIX)5
    module procedure PASTE(PREFIX)6, PASTE(PREFIX)7, PASTE(PREFIX)8
#else
    module procedure PASTE(PREFIX)any
#endif
#undef PREFIX
