# Usage: awk -f generate_ordering_calls.awk local_calls.txt RS=';' PREPROCESSED_MPI_HEADER
#
# Prints COMMIT_BEFORE(name, (parameters), (arguments)) for each declared function that is not local. It omits the
# MPI_File functions, which have their own definitions.

NR == FNR {
    if (/^[^#]/) omitted_names = omitted_names "|" $0
    next
}

{ gsub(/[ \t\n]+/, " ") }

!/typedef/ && match($0, /int MPIX?_[A-Za-z0-9_]+ ?\([^()]*\)/) {
    split(substr($0, RSTART + length("int "), RLENGTH - length("int ")), declaration, / ?[()] ?/)
    if (declaration[1] ~ "^MPIX?_(File_.*" omitted_names ")$" || is_printed[declaration[1]]++) next
    parameter_count = declaration[2] == "void" ? 0 : split(declaration[2], parameters, / ?, ?/)
    parameter_list = argument_list = ""
    for (parameter_index = 1; parameter_index <= parameter_count; parameter_index++) {
        separator = parameter_index > 1 ? ", " : ""
        parameter_list = parameter_list separator get_type(parameters[parameter_index]) " argument" parameter_index
        argument_list = argument_list separator "argument" parameter_index
    }
    printf "COMMIT_BEFORE(%s, (%s), (%s))\n", declaration[1], parameter_count ? parameter_list : "void", argument_list
}

# Removes the name of `parameter`, if it has one, and converts an array to a pointer.
function get_type(parameter,    is_array) {
    is_array = sub(/ ?\[\]$/, "", parameter)
    if (parameter !~ /^(const )?[A-Za-z0-9_]+$/) sub(/[A-Za-z0-9_]+$/, "", parameter)
    return parameter (is_array ? "*" : "")
}
