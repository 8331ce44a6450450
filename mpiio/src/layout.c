#include "layout.h"

#include <stdlib.h>
#include <sys/param.h>

#include "errors.h"

static byte_span normalize_span(byte_span span) {
    if (span.count > 1 && span.stride != span.length) return span;
    return (byte_span){span.offset, span.length * span.count, 0, 1};
}

static bool merge_spans(byte_span *last, byte_span next) {
    if (last->count == 1 && next.count == 1 && last->offset + last->length == next.offset) {
        last->length += next.length;
        return true;
    }
    int64_t stride = last->count > 1 ? last->stride : next.offset - last->offset;
    if (last->length != next.length || next.offset != last->offset + last->count * stride) return false;
    if (next.count > 1 && next.stride != stride) return false;
    *last = normalize_span((byte_span){last->offset, last->length, stride, last->count + next.count});
    return true;
}

void append_span(byte_layout *layout, byte_span span) {
    if (span.length == 0 || span.count == 0) return;
    span = normalize_span(span);
    if (layout->entry_count == 0 || !merge_spans(&layout->entries[layout->entry_count - 1].span, span)) {
        if (layout->entry_count == layout->capacity) {
            layout->capacity = 2 * layout->capacity + 1;
            layout->entries = resize_array(layout->entries, layout->capacity, sizeof *layout->entries);
        }
        layout->entries[layout->entry_count++] = (layout_entry){span, layout->size};
    }
    layout->size += span.length * span.count;
}

// Returns whether copies of `layout` at a distance of `stride` form one span. If so, `span` is its first copy.
static bool find_periodic_span(const byte_layout *layout, int64_t stride, byte_span *span) {
    if (layout->entry_count != 1) return false;
    *span = layout->entries[0].span;
    if (span->count == 1) span->stride = stride;
    return span->stride * span->count == stride;
}

void append_copies(byte_layout *layout, const byte_layout *element, int64_t offset, int64_t stride, int64_t count) {
    byte_span span;
    if (element->size == 0) return;
    if (find_periodic_span(element, stride, &span)) {
        append_span(layout, (byte_span){span.offset + offset, span.length, span.stride, span.count * count});
        return;
    }
    for (int64_t copy = 0; copy < count; copy++) {
        for (size_t index = 0; index < element->entry_count; index++) {
            span = element->entries[index].span;
            span.offset += offset + copy * stride;
            append_span(layout, span);
        }
    }
}

static const layout_entry *find_entry(const byte_layout *layout, int64_t position) {
    size_t low = 0, high = layout->entry_count;
    while (high - low > 1) {
        size_t middle = low + (high - low) / 2;
        if (layout->entries[middle].position <= position) {
            low = middle;
        } else {
            high = middle;
        }
    }
    return &layout->entries[low];
}

byte_span find_span(const byte_layout *layout, int64_t position, int64_t bytes_max) {
    byte_span span;
    if (find_periodic_span(layout, layout->extent, &span)) {
        if (span.stride == span.length) return (byte_span){span.offset + position, bytes_max, 0, 1};
        span.count = INT64_MAX;
    } else {
        const layout_entry *entry = find_entry(layout, position % layout->size);
        span = entry->span;
        span.offset += position / layout->size * layout->extent;
        position = position % layout->size - entry->position;
    }
    int64_t run_index = position / span.length, skipped_bytes = position % span.length;
    int64_t offset = span.offset + run_index * span.stride + skipped_bytes;
    if (skipped_bytes > 0 || bytes_max < span.length) {
        return (byte_span){offset, MIN(span.length - skipped_bytes, bytes_max), 0, 1};
    }
    return normalize_span(
        (byte_span){offset, span.length, span.stride, MIN(span.count - run_index, bytes_max / span.length)});
}

int64_t count_ascending_bytes(const byte_layout *layout) {
    int64_t end = INT64_MIN;
    for (size_t index = 0; index < layout->entry_count; index++) {
        byte_span span = layout->entries[index].span;
        if (span.offset < end || (span.count > 1 && span.stride < span.length)) return layout->entries[index].position;
        end = span.offset + (span.count - 1) * span.stride + span.length;
    }
    return layout->size > 0 && layout->entries[0].span.offset + layout->extent < end ? layout->size : INT64_MAX;
}

int64_t compute_mean_run_length(const byte_layout *layout) {
    int64_t run_count = 0;
    for (size_t index = 0; index < layout->entry_count; index++) run_count += layout->entries[index].span.count;
    return run_count == 0 || (run_count == 1 && layout->size == layout->extent) ? INT64_MAX : layout->size / run_count;
}

void free_layout(byte_layout *layout) {
    free(layout->entries);
    *layout = (byte_layout){0};
}
