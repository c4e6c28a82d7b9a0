#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (epochwright_fuzz::ROWS.run)(input);
});
