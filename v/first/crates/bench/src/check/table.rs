//! The model's storage: rows by number, whose latest edits can be taken back.

#[derive(Default)]
pub(super) struct Table<Row> {
    rows: Vec<Row>,
    undo: Vec<(usize, Row)>,
}

impl<Row: Copy + Default> Table<Row> {
    pub(super) fn get(&self, key: u32) -> Row {
        self.rows.get(key as usize).copied().unwrap_or_default()
    }

    pub(super) fn edit(&mut self, key: u32) -> &mut Row {
        let key = key as usize;
        if key >= self.rows.len() {
            self.rows.resize(key + 1, Row::default());
        }
        self.undo.push((key, self.rows[key]));
        &mut self.rows[key]
    }

    /// Keeps the edits made since the last call, or takes them back.
    pub(super) fn finish(&mut self, commit: bool) {
        if commit {
            self.undo.clear();
        }
        while let Some((key, row)) = self.undo.pop() {
            self.rows[key] = row;
        }
    }

    pub(super) fn rows(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter()
    }
}
