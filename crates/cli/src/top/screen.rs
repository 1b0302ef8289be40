//! What `top` draws. It fits 80 by 24, and uses more room for more members, more waits and a longer graph.
//!
//! Colour only repeats what the words say. Members in trouble are listed first, whatever the order.

use std::cmp::Ordering;

use ratatui::Frame;
use ratatui::crossterm::event::KeyCode;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::{Layout, Rect};
use ratatui::style::{Color, Stylize};
use ratatui::text::{Line, Span};
use ratatui::widgets::{Block, Borders, Paragraph, RenderDirection, Row, Sparkline, Table};
use shoal_format::status::{Backlog, Limit, MemberStatus, Status};

use super::Watch;
use super::rates::{MemberRates, Rates, Work};
use crate::status::State;
use crate::status::words::{self, bytes, count, time};

/// From this width on, waits and fences go beside the members, and not above them.
const WIDE: u16 = 162;
const ROOMY: u16 = 96;
/// Its heading, its rate, how that is put, and its width.
type Column = (&'static str, fn(&MemberRates) -> f64, fn(f64) -> String, u16);
/// The columns that members can be sorted by, after their names. The last is left out of a table narrower than [`ROOMY`].
const COLUMNS: [Column; 6] = [
    ("files/s", |work| work.committed.files, count, 8),
    ("tags/s", |work| work.committed.tag_changes, count, 7),
    ("data/s", |work| work.committed.data_bytes, |rate| bytes(rate as u64), 10),
    ("read/s", |work| work.read_bytes, |rate| bytes(rate as u64), 10),
    (
        "search/s",
        |work| work.searches,
        |rate| if rate < 10.0 { format!("{rate:.1}") } else { count(rate) },
        9,
    ),
    ("commits/s", |work| work.committed.commits, |rate| format!("{rate:.1}"), 10),
];

/// What the keys have chosen.
#[derive(Default)]
pub struct View {
    /// Of [`COLUMNS`], or one past them for the name.
    order: usize,
    /// How many of those fit.
    columns: usize,
    scrolled: usize,
    /// How many members fit.
    page: usize,
}

impl View {
    pub fn press(&mut self, key: KeyCode) {
        self.scrolled = match key {
            KeyCode::Down | KeyCode::Char('j') => self.scrolled.saturating_add(1),
            KeyCode::Up | KeyCode::Char('k') => self.scrolled.saturating_sub(1),
            KeyCode::PageDown | KeyCode::Char(' ') => self.scrolled.saturating_add(self.page),
            KeyCode::PageUp => self.scrolled.saturating_sub(self.page),
            KeyCode::End => usize::MAX,
            KeyCode::Home => 0,
            KeyCode::Char('s') => {
                self.order = (self.order + 1) % (self.columns + 1);
                0
            }
            _ => self.scrolled,
        };
    }

    pub fn draw(&mut self, frame: &mut Frame, watch: &Watch) {
        let (status, area) = (watch.status(), frame.area());
        let summary = summary(watch);
        let middle = 1 + status.backlog.limits.len().max(status.tiers.len()) as u16;
        let flow = (area.height / 6).clamp(4, 8);
        let [top, flow, middle, rest] =
            Layout::vertical([Length(summary.len() as u16), Length(flow), Length(middle), Fill(1)])
                .areas(area);
        frame.render_widget(Paragraph::new(summary), top);
        let [figures, graph] = Layout::horizontal([Length(52), Fill(1)]).spacing(1).areas(flow);
        frame
            .render_widget(Paragraph::new(rates(watch.rates.as_ref())).block(titled("Each second")), figures);
        draw_graph(frame, graph, watch);
        let [backlog, index] = Layout::horizontal([Length(52), Fill(1)]).spacing(1).areas(middle);
        draw_backlog(frame, backlog, &status.backlog);
        frame.render_widget(Paragraph::new(tiers(status)).block(titled("Index tiers (* compacting)")), index);

        // The heights depend only on the terminal, so that nothing jumps as waits come and go.
        let [notes, members] = if area.width >= WIDE {
            let [members, notes] = Layout::horizontal([Fill(1), Fill(1)]).spacing(1).areas(rest);
            [notes, members]
        } else {
            Layout::vertical([Length((rest.height / 3).min(11)), Fill(1)]).areas(rest)
        };
        draw_notes(frame, notes, status);
        self.draw_members(frame, members, watch);
    }

    fn draw_members(&mut self, frame: &mut Frame, area: Rect, watch: &Watch) {
        let work = |member: &MemberStatus| {
            watch
                .rates
                .as_ref()
                .and_then(|rates| rates.by_member.get(&member.incarnation).copied())
                .unwrap_or_default()
        };
        self.columns = COLUMNS.len() - usize::from(area.width < ROOMY);
        self.order = self.order.min(self.columns);
        let columns = &COLUMNS[..self.columns];
        let mut members: Vec<_> =
            watch.status().members.iter().map(|member| (member, work(member))).collect();
        members.sort_by(|(a, a_work), (b, b_work)| {
            let by_work = columns
                .get(self.order)
                .map(|(_, rate, ..)| rate(b_work).abs().total_cmp(&rate(a_work).abs()));
            // The shorter name first, so that node-9 comes before node-10.
            let by_name = (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name));
            State::of(b).cmp(&State::of(a)).then(by_work.unwrap_or(Ordering::Equal)).then(by_name)
        });
        self.page = area.height.saturating_sub(2).into();
        self.scrolled = self.scrolled.min(members.len().saturating_sub(self.page));
        let shown = self.scrolled..members.len().min(self.scrolled + self.page);

        let rows = members[shown.clone()].iter().map(|(member, work)| {
            let figures =
                columns.iter().map(|(_, rate, unit, _)| Line::from(unit(rate(work))).right_aligned());
            let cells = [words::name(&member.name).into()].into_iter().chain(figures);
            let colour = match State::of(member) {
                State::Live => Color::Reset,
                State::Gone => Color::Yellow,
                State::Silent => Color::Red,
            };
            Row::new(cells.chain([format!(" {}", words::state(member)).into()])).fg(colour)
        });
        let heading = |column, name: &str| {
            Line::from(if column == self.order { format!("▼{name}") } else { name.into() })
        };
        let figures =
            columns.iter().enumerate().map(|(column, (name, ..))| heading(column, name).right_aligned());
        let header = [heading(columns.len(), "name")].into_iter().chain(figures).chain([" state".into()]);
        let longest = members.iter().map(|(member, _)| member.name.len() as u16).fold(8, u16::max);
        let widths = columns.iter().map(|column| column.3).chain([22]);
        let rest = area.width.saturating_sub(widths.clone().map(|width| width + 1).sum());
        let widths = [longest.min(rest.max(8))].into_iter().chain(widths).map(Length);
        let title = format!("Members {}-{} of {}", shown.end.min(shown.start + 1), shown.end, members.len());
        let keys = Line::from(" s sort  ↑↓ scroll  q quit ").dim().right_aligned();
        let table =
            Table::new(rows, widths).header(Row::new(header).bold()).block(titled(&title).title(keys));
        frame.render_widget(table, area);
    }
}

fn titled(title: &str) -> Block<'static> {
    Block::new()
        .borders(Borders::TOP)
        .border_style(Color::DarkGray)
        .title(format!("{title} ").bold().fg(Color::Cyan))
}

fn summary(watch: &Watch) -> Vec<Line<'static>> {
    let status = watch.status();
    let line = |label: &str, text: String, colour: Color| {
        Line::from(vec![format!("{label:9}").bold(), text.fg(colour)])
    };
    let leader = match watch.heard.elapsed() {
        silence if silence > watch.patience => line(
            "Leader",
            format!("no answer for {}; what follows is that old", time(silence.as_secs_f64())),
            Color::Red,
        ),
        _ => line("Leader", words::leader(status), Color::Reset),
    };
    let is_silent = |member| State::of(member) == State::Silent;
    let members = if status.members.iter().any(is_silent) { Color::Red } else { Color::Reset };
    let mut lines = vec![
        leader,
        line("Members", words::members(status), members),
        line("Volume", words::volume(status), Color::Reset),
        line("Writers", words::writers(&status.backlog), colour_of(status.backlog.pressure)),
    ];
    let troubles = watch.failure.iter().cloned().chain(words::troubles(status));
    lines.extend(troubles.map(|trouble| line("Trouble", trouble, Color::Red)));
    lines
}

fn colour_of(pressure: f64) -> Color {
    match pressure {
        ..=0.0 => Color::Green,
        1.0.. => Color::Red,
        _ => Color::Yellow,
    }
}

fn rates(rates: Option<&Rates>) -> Vec<Line<'static>> {
    let Some(rates) = rates else { return vec!["measuring".dim().into()] };
    let (Work { commits, files, tag_changes, item_bytes, data_bytes }, size) =
        (rates.committed, |rate| bytes(rate as u64));
    let rows = [
        [
            ("files", count(files)),
            ("searches", count(rates.searches)),
            ("written", size(rates.disk_written_bytes)),
        ],
        [
            ("tags", count(tag_changes)),
            ("grants", count(rates.lock_grants)),
            ("read", size(rates.disk_read_bytes)),
        ],
        [
            ("commits", count(commits)),
            ("recalls", count(rates.lock_recalls)),
            ("file data", size(data_bytes)),
        ],
        [
            ("flushes", count(rates.disk_flushes)),
            ("refused", count(rates.searches_refused)),
            ("metadata", size(item_bytes)),
        ],
    ];
    let line = |row: [(&str, String); 3]| {
        let cells =
            row.into_iter().zip([(7, 7), (8, 6), (9, 11)]).flat_map(|((name, value), (left, right))| {
                [Span::from(format!("{name:left$}")), format!("{value:>right$}  ").bold()]
            });
        Line::from_iter(cells)
    };
    rows.into_iter().map(line).collect()
}

fn draw_graph(frame: &mut Frame, area: Rect, watch: &Watch) {
    let points: Vec<u64> = watch.files_per_s.iter().copied().take(area.width.into()).collect();
    let title = format!("Files/s, up to {}", count(points.iter().copied().max().unwrap_or(0) as f64));
    let graph = Sparkline::default().data(points).direction(RenderDirection::RightToLeft);
    frame.render_widget(graph.fg(Color::Green).block(titled(&title)), area);
}

fn draw_backlog(frame: &mut Frame, area: Rect, backlog: &Backlog) {
    /// From nothing to the hard limit, with a notch at the soft one.
    const CELLS: u64 = 18;
    let line = |limit: &Limit| {
        let cell = |amount: u64| (amount as f64 / limit.hard as f64 * CELLS as f64).ceil() as u64;
        let (filled, notch) = (cell(limit.waiting), cell(limit.soft));
        let colour = colour_of((limit.waiting as f64 - limit.soft as f64) / (limit.hard - limit.soft) as f64);
        let bar = (0..CELLS).flat_map(|at| {
            let mark = (at == notch).then(|| Span::from("|"));
            mark.into_iter().chain([if at < filled { "■".fg(colour) } else { "·".dim() }])
        });
        let (name, unit) =
            (limit.setting.strip_prefix("backlog_").unwrap_or("a tier"), words::unit_of(limit));
        let figures = if limit.held {
            format!(" {:>9} held", unit(limit.waiting)).red()
        } else {
            format!(" {:>9} of {}", unit(limit.waiting), unit(limit.soft)).into()
        };
        Line::from_iter([Span::from(format!("{name:8}"))].into_iter().chain(bar).chain([figures]))
    };
    let [merging, compaction] = [backlog.merge_lag_s, backlog.compact_lag_s].map(time);
    let title = format!("Backlog: merging {merging}, compaction {compaction}");
    frame.render_widget(
        Paragraph::new(Vec::from_iter(backlog.limits.iter().map(line))).block(titled(&title)),
        area,
    );
}

fn tiers(status: &Status) -> Vec<Line<'static>> {
    let lines = status.tiers.iter().enumerate().map(|(number, tier)| {
        let (size, entries) = (bytes(tier.bytes), count(tier.entries as f64));
        let busy = if tier.compacting { "*" } else { " " };
        let files = if tier.files == 1 { "file " } else { "files" };
        format!("{number}{busy}{:>5} {files}{size:>11}   {entries:>5} entries", tier.files).into()
    });
    lines.collect()
}

/// Fences get up to half the lines, and waits the rest.
fn draw_notes(frame: &mut Frame, area: Rect, status: &Status) {
    let fences = status.fences.iter().take(usize::from(area.height.saturating_sub(1)) / 2);
    let fences = fences.map(|fence| format!("{:>7} {}", time(fence.ago_s), words::fence(fence)).yellow());
    let waits = status.waits.iter().map(|wait| {
        let colour = if wait.waited_s >= 1.0 { Color::Yellow } else { Color::Reset };
        format!("{:>7} {}", time(wait.waited_s), words::wait(wait)).fg(colour)
    });
    let lines = Vec::from_iter(fences.chain(waits).map(Line::from));
    let (held, waiting) = (count(status.locked_ranges as f64), status.lock_waiters);
    let title = format!("Fences and waits: {held} locks held, {waiting} wanted");
    frame.render_widget(Paragraph::new(lines).block(titled(&title)), area);
}
